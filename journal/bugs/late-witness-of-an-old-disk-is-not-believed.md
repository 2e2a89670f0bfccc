# A worker that knew of the only gateway's lost changes was not believed once that gateway had restarted again

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aWorkerThatComesAfterAnotherRestartStillShowsUpAnOldDisk`

**How it showed.** The gateway was put back while its worker was down, counted past the worker's revision, and was restarted. The worker then joined, and nothing said that changes were lost.

**Cause.** A gateway compared a worker's revision only with the one that its present process had found on the disk.

**Fix.** The catalog now [records which leader's mark was in force at each revision](old-disks-under-most-gateways-go-unnoticed.md), so restarts make no difference. What was confirmed before the worker came back is on the other history, and the operator must choose.

**Cost.** None beyond that of the marks.

**Second look.** The same case was run with hundreds of leaders in between, and [got through](witness-was-forgotten-after-256-leaders.md) until that was mended.
