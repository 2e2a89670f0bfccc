# A drain gives up the last sound copy if all the others go bad after they were checked

- **Area:** store
- **Class:** LOSS
- **State:** open
- **Found by:** the store's simulation (seed 9306685), on c4f6eefd
- **Reproduction:** none
- **Test:** `StoreNodeTest.soDoesItIfTheOthersRotAfterTheyWereRead`
- **Known issue:** A drain checks the copies that stay before it gives up its own. If every one of those goes bad, unnoticed, between that check and the drain's end, the file is lost. That takes two faults if the drain leaves two machines, so add a machine before you drain one of three.

**How it showed.** In one schedule of 10,000, drains left two machines for a file that had three copies. Both read their copies and found them sound. A bit then flipped in one, the disk of the other died four seconds later, and a second after that the move ended.
The third copy was sound, but no longer a holder's, and the simulation stopped there. The test shows that it is then deleted.

**Cause.** A move ends on the evidence of [one reading of the copies that stay](../copy-placement.md), and nothing had yet noticed either fault.

**Fix.** None can close it. Whatever the last check is, all the copies that stay can go bad just after it, and the nodes cannot tell that run from one in which they did not. The outcome is that of a drain which ended at the moment of the check, followed by two losses among two copies, which the store does not promise to survive.
A second reading just before the end would narrow the gap, and would cost every drain its group's bytes again. It was not built.
We left the simulation as it is, although it counts a leaver's copy as one to spare: that is how it found the bug for which the check was made.

**Cost.** None.
