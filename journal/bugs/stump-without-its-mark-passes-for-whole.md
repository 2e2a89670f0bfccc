# A damaged log that has also lost its mark passes for a whole catalog in a recovery

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aStumpThatHasLostItsMarkDoesNotPassForAWholeCatalog`
- **Known issue:** If damage takes both a part of a gateway's log and its file `cluster/raft/confirmed`, `weft recover` can go on from that log although a gateway that was still catching up had more. The later changes are then only in that gateway's `cluster/abandoned-*`, so keep that folder.

**How it showed.** It was found by reading [the fix for another's stump](gateway-went-back-for-the-stump-of-another.md), and forced by deleting the mark in that fix's test. The gateway that was catching up went back, and a confirmed change that it had been sent was given up.
It takes three faults at once, and `weft recover`. Without that command the gateways wait. By reading, a damaged log in the folder of an earlier release, which has no mark, does the same.

**Cause.** A running gateway knows that its log is cut only because the log ends before the mark. Without a mark, the survey of the folder does see the damage, but the folder is then mended and gets a new, empty mark.

**Fix.** None yet, and none was tried. The folder must remember that it was found cut, until it has caught up. To doubt it would not do as it stands: a write that a power loss tore in the folder of an earlier release looks the same, and a majority of such gateways would then count as having lost their disks.

**Cost.** None.
