# A move could end although a holder had found its copy bad since it reported

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the store's simulation (seed 31001259, without retention)
- **Reproduction:** none
- **Test:** `StoreNodeTest.aMoveDoesNotEndOnTheReportsOfHoldersThatHaveSinceFoundTheirCopiesBad`

**How it showed.** A pair was moving away from a node that had been cut off. A bit flipped in the newcomer's copy, unnoticed. Then the other holder's disk died, and it logged that its copy was bad. The move ended all the same, and the leaver deleted the last sound copy, since it was set to keep none.

**Cause.** A round waits up to ten seconds for its slowest node, and then acted on the reports that the others had made at its start.

**Fix.** Just before a move ends, the leader asks each holder that stays whether it has found any copy bad since its report, or has restarted. If so, or if it is silent, the move waits for the next round.

**What is left.** All the copies that stay can still [go bad unnoticed after their check](drain-trusts-copies-that-went-bad-after-their-check.md). Only the leaver's kept copy cures that, and a retention of `0s` keeps none.
