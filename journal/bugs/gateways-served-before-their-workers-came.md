# Gateways that started on old disks served without their later changes unless a worker objected within five seconds

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskWaitsForAWorkerThatComesLate`, `CatalogRecoveryTest.gatewaysThatStartTogetherWaitForTheirOnlyWorkerUntil`

**How it showed.** The only gateway started on an old copy of its folder while its worker was down, and confirmed writes. When the worker returned, one of two histories had to be given up.

**Cause.** Only workers [can tell](old-disks-under-most-gateways-go-unnoticed.md), and the gateways waited five seconds for them.

**Fix.** When most gateways' processes have started together, the leader answers nothing until half of the workers have spoken (`Hearing`). Those include one of any majority that has seen more. Workers that drain, or whose address an empty node has taken, do not count. A jury replaces the hearing, and `weft recover` ends it. [A part is left](gateways-serve-until-a-late-worker-objects.md).

**Cost.** Sound gateways that restart together while most workers are down now wait too, since they cannot know that they are sound. `AbsentGatewayTest.allGatewaysNeedNoWitness` had demanded that they serve, and now restarts them in turn. Four tests of late workers gained a second worker that knows no better.
