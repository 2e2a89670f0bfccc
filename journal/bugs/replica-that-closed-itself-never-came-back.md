# A gateway whose replica closed itself after a disk error could stay out until it was restarted

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `ReplicaTest.aReplicaThatClosesItselfWhileItsCacheIsBeingEmptiedStillCloses`

**How it showed.** `FailedStepsTest` failed in one of eleven runs on busy cores. A gateway could not open an image that it had just been sent, and then said for 90 seconds that its replica had closed itself.

**Cause.** Ratis closes its log under a lock, and meanwhile waits for the thread that empties the log's cache, which takes the same lock. Installing an image wakes that thread just before. We already interrupted our own
closing thread after 20 seconds, but here Ratis's thread had begun the closing. No dump was taken of the first failure, so this is inferred from its log. The new test forces that order, and its dump shows the deadlock.

**Fix.** After those 20 seconds all of the replica's threads are interrupted. The next replica still starts only when the thread that writes the log has ended. `FailedStepsTest` is unchanged.

**Cost.** Such a gateway is out for 20 seconds.

**Second look.** The same failure was met once in six runs of `FailedStepsTest` before the fix, and traced to the same cause by reading. The thread that writes the log can begin the closing too, and is not in the replica's thread group, which may hold threads of ours. So Ratis's threads are now found by their names; that case was not forced.
