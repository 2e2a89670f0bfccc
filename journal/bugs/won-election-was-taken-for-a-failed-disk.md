# A gateway that had just won an election could take that for a failure of its disk, and give up the lead

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `ReplicaTest.aRequestForAVoteThatIsNoLongerNeededIsNoFailureOfTheDisk`

**How it showed.** On busy cores, repeated runs of `CatalogRecoveryTest` logged "a write to its catalog failed: java.nio.channels.ClosedByInterruptException" some fifty times in six minutes. Each time the replica was started again, which costs another election.

**Cause.** Each request for a vote first syncs the folder, on a thread of its own. Once the election is decided Ratis interrupts the remaining ones, and a sync that was interrupted counted as one that had failed.

**Fix.** An interrupted request is not sent, and nothing else follows from it. A request is still sent only after its own sync.

`CatalogRecoveryTest.gatewaysThatWereToldOfCommitsDoNotGoOnWithoutThem` failed once among those runs, just after two such lines. By reading, that is the cause: a replica that has been started again tells its followers of no commit until it has made one. With the fix, the line did not appear in eight minutes of such runs, and that test passed 92 times.

**Cost.** None.

**Second look.** By reading, no request goes out unsynced. The restarted leader's silence was [a bug of its own](new-leader-made-gateways-forget-known-commits.md), which was forced and mended.
