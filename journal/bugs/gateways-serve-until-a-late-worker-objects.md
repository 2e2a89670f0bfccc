# In a cluster with few workers, gateways on old disks can serve while the workers that know better are down

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskWaitsForTheOneWorkerThatKnowsBetter`

**How it showed.** One of two workers is down while a change is made. The only gateway is put back, and starts beside that worker alone. It serves until the other returns.

**Cause.** Gateways wait for [half of their workers](gateways-served-before-their-workers-came.md). After a loss of power, no worker has the last 2.5 s.

**What was tried.** To wait for every worker would let one dead worker keep a cluster from starting. [A second reader](../losses-without-a-fix.md#the-fifth-reading) accepts that for two workers. With three or more [it is fixed](most-gateways-served-from-their-past.md). [What is left](../losses-without-a-fix.md#what-is-left) says what a fix for two would give up, and [its reader](../losses-without-a-fix.md#the-sixth-reading) finds that price worth paying.

**Until it is fixed.** Start the workers before any gateways whose disks were put back.
