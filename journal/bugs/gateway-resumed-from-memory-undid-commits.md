# A gateway that was resumed from a snapshot of its memory could undo a confirmed change, although workers were running

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `ResumedGatewayTest.aFollowerThatIsResumedUndoesNoCommit`, `ResumedGatewayTest.aLeaderThatIsResumedWritesOverNoCommit`, `ResumedGatewayTest.theOnlyGatewayStopsWhenAWorkerHasSeenAnEntryThatItHasWrittenOver`, `WitnessSimulationTest`

**How it showed.** A and B confirm a change while C is cut off. A dies, B is back at its snapshot, and B and C answer without the change.
A resumed leader needed no other fault: it wrote new entries under indices that it had forgotten, its followers took them for resends, and the catalogs differed from then on.

**Cause.** Two majorities may share only the gateway that has forgotten. And Raft names an entry by its term and index alone.

**Fix.** While a gateway is absent, a panel of workers [witnesses each commit, election and read](../witnesses.md). B and C now elect nobody, say why, and go on by themselves when A is back.
Every entry has a nonce, by which a resumed leader is found out. It drops what it has not confirmed, and rejoins. [Without three workers](gateway-resumed-from-memory-forgets-commits.md) a loss is still possible.

**Cost.** A commit waits for the slowest gateway, or for the panel. A gateway and most of the panel that are lost at the same moment stop the catalog until one returns, or until `weft recover`.
