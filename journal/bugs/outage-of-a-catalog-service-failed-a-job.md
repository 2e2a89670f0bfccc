# A short outage of a catalog service failed a job

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a check of the promises on models, on 1a0d90f7
- **Reproduction:** the story `lake` of `testing/faults/models/check.py`, with seed 4610201
- **Test:** `SourceFailuresTest.aCatalogServiceIsWaitedForUnlessItHasAnswered`

**How it showed.** A REST catalog refused connections for 26 s just after a job had begun. The job failed after 13 s with "Connection refused", where the manual says that it waits out an outage.

**Cause.** An outage was known by `SocketException` among a cause's superclasses. A failed query names only each cause's own class, and the engine cannot load the connectors' classes to find the rest. The REST client throws a subclass of its own, so the failure counted as unexplained, and five of those end a job. The S3 client's own type was listed, and only S3 had been stopped in a test.

**Fix.** Every exception of the HTTP clients counts as an outage, and so does a status that the REST protocol does not know, such as a proxy's 502.

**Cost.** A service that gives such a status for good stalls a job, which says why, until it is stopped or its interval ends.
