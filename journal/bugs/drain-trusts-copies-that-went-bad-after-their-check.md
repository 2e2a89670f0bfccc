# A drain gave up the last sound copy if all the others went bad after they were checked

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the store's simulation (seed 9306685), on c4f6eefd
- **Reproduction:** none
- **Test:** `StoreNodeTest.soDoesItIfTheOthersRotAfterTheyWereRead`, `StoreSimulationTest.takesBackTheCopyOfALeaver`, `KeptFilesTest.aLeaversCheckpointIsTakenBackWhenItsNodeStartsAgain`, and `OperatorTest` for the refusal

**How it showed.** In one schedule of 10,000, drains left two machines for a file that had three copies. Both read their copies and found them sound. A bit then flipped in one, the disk of the other died four seconds later, and a second after that the move ended.
The third copy was sound, but no longer a holder's, and was deleted.

**Cause.** A move ends on the evidence of [one reading of the copies that stay](../copy-placement.md), and nothing had yet noticed either fault. No later check can help, since the copies can go bad just after that one too.

**Fix.** We first wrote that nothing could close this. That was true of checks, and the cure is not to delete. A leaver [keeps its copies](../kept-files.md) for a day, and a group that has no complete holder takes them back. A node that has left must be started again for that.
And a drain that would leave fewer machines up than files have copies must be forced, so that two faults are no longer enough by default.

**What is left.** Every copy that stays must fail before any is repaired, and the leaver's must be gone too: erased, expired, or given up for room. That is the loss of every copy at once, which the store does not promise to survive.

**Cost.** Shrinking a cluster of three, or replacing its dead gateway under a new name, takes `--force`. The outside reproduction B14 drains a frozen gateway of three as its set-up, and now stops there. `DrainedGatewayTest` and `CatalogRecoveryTest.aDrainedGatewayThatLeadsHandsTheLeadOver` show its case. With `--force` added it holds, as do B6 and I3, which otherwise hold only because their drain is refused.
