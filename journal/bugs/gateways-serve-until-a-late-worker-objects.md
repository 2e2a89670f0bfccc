# If most gateways start on old disks, they can serve while the workers that know better are down

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskWaitsForTheOneWorkerThatKnowsBetter`

**How it showed.** One of two workers is down while a change is made. The only gateway is put back, and starts beside that worker alone. It serves until the other returns.

**Cause.** Gateways wait for [half of their workers](gateways-served-before-their-workers-came.md). After a loss of power, no worker has the last 2.5 s.

**What was tried.** To wait for every worker would let one dead worker keep a cluster from starting. [A second reader](../losses-without-a-fix.md#the-fifth-reading) accepts that for two workers. With three or more, a jury for every commit is a fix that is left to try.

**Until it is fixed.** Start the workers before any gateways whose disks were put back.
