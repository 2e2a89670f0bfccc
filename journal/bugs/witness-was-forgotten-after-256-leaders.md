# A worker that had been away for 256 leaders no longer showed up old disks

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aWorkerThatWasAwayForHundredsOfLeadersStillShowsUpAnOldDisk`, `CatalogRecoveryTest.oldMarksAreForgottenOnceEveryWorkerHasBeenHeard`

**How it showed.** The documents admitted it. In the test, the worker joined although it had seen changes that the gateway lacked. A bad network can bring that many leaders within a quarter of an hour.

**Cause.** Each leader forgot all but the last 256 [marks](old-disks-under-most-gateways-go-unnoticed.md), and what is older than the oldest mark cannot be judged.

**Fix.** A leader forgets old marks only once it has heard every worker that is a member. A node that the old disks do not know as a member is still judged by the last 256 only, since no catalog can wait for nodes that it has never heard of.

**Cost.** While a worker is down and has not been drained or replaced, the catalog grows by one small key for each leader.

**Second look.** By reading, a worker counts as heard only after its sighting was judged, and one that is down holds every mark. Nothing was found.
