# If most gateways start on old disks, or all on empty ones, they serve without their later changes unless a worker objects within seconds

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskWaitsForAWorkerThatComesLate`

**How it showed.** The only gateway starts on an old copy of its folder while its worker is down, and confirms writes. When the worker returns, one of two histories must be given up.

**Cause.** Only workers [can tell](old-disks-under-most-gateways-go-unnoticed.md), and the gateways wait five seconds for them, or [three if empty](empty-gateways-founded-a-second-cluster.md). No worker has saved the last 2.5 s.

**Fix.** None yet. Gateways that start together could wait for most of the workers that their catalog names. Empty ones know of none.

**Until it is fixed.** Start the workers before any gateways whose disks were replaced or put back.
