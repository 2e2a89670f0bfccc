# A worker that knows of the only gateway's lost changes is not believed once that gateway has restarted again

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aWorkerThatComesAfterAnotherRestartStillShowsUpAnOldDisk`
- **Known issue:** A single gateway that was put back to an old disk goes on after five seconds if the workers that know better are down. If it is restarted again before they return, it may never notice. Start the workers before such a gateway.

**How it showed.** The gateway was put back while its worker was down, counted past the worker's revision, and was restarted. The worker then joined, and nothing said that changes were lost.

**Cause.** A gateway compares a worker's revision only with the one that its present process found on the disk.

**Fix.** None was attempted. The gateway would have to store which of its processes showed which revisions, and a mistake in that record would stop a sound cluster.

**Cost.** None.
