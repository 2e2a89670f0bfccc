# With one gateway down, a crash of another together with the only worker can stop the catalog until the first returns

- **Area:** catalog
- **Class:** HANG
- **State:** open
- **Found by:** a reviewer of the witnesses
- **Reproduction:** none
- **Test:** `RejoinRuleTest.anEmptyPanelThatWasNeverCommittedKeepsNoRestartFromTheWitness`

**How it showed.** The leader named an empty panel that could not commit. The restarted follower then did not ask the witness.

**Cause.** A restart needs every panel in the newest log to answer for it, and an empty one answers for nobody.

**Fix.** None yet. The leader makes sure of a quorum before it names a panel, which only [narrows the moment](../witnesses.md#the-second-reader).

**Until it is fixed.** Bring the absent gateway back, or keep three workers.
