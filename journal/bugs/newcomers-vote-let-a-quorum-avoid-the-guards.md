# While one of five gateways was replaced, a restart on an old disk could undo a confirmed change

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Reproduction:** none. It was found by reading, and shown only on the rules
- **Test:** `GuardsTest.noQuorumAvoidsTheGuards`

**How it showed.** Five gateways A to E have one witness, or two of which one is dead. E has been drained but runs, and its vote passes to F. Just then D, E and the witness are cut off, and A, B, C and F confirm that change and more.
C starts on an old disk beside D, E and the witness. They [vouch for it](../serving-with-the-nodes-that-are-up.md#a-restart-beside-dead-nodes), and the four elect a leader under the old voters.

**Cause.** Two gateways and a seat may vouch, because a quorum that lacks a seat lacks at most one gateway. But `Quorum` counted that only among the new voters, so it could lack two of the old ones.
The same gap let two quorums share only C, where "four of six" promises two nodes. That part is in bcc05fe3 too, where it takes a resume of C.

**Fix.** Such a quorum may lack at most one of the old voters as well. It only takes quorums away, and among three gateways none.

**Cost.** If a second of five gateways and a needed witness die during a replacement, the newcomer's vote does not stand in for them.

The test counts out every panel of up to three seats, and was seen to fail for five gateways with one witness and with two.
