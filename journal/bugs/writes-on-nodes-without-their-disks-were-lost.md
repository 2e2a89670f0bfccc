# Writes were confirmed on nodes that had started without their disks, and were lost when the disks returned

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B22, which holds now
- **Test:** `StoreNodeTest.nodesThatAllLackTheirDisksTakeNoWriteUntilWhatIsLostHasBeenDropped`, `StoreNodeTest.aWriteOnNodesWithoutTheirDisksOutlivesTheReturnOfTheDisks`, `StoreSimulationTest`

**How it showed.** All holders of a table booted without their mounts. An `INSERT` was confirmed on the empty nodes. When the disks were put back the row was gone, and the table could not be scanned.

**Cause.** A node that displaces another was trusted like any other, though putting the old disk back takes all that it holds.

**Fix.** An address's record now says whether its holder displaced another disk. While any group has lost a holder and has no other up, such nodes are `StandIns`. Every new file then gets a copy on a node that is none, or is refused. If all nodes are stand-ins and none has held a file yet, writes are refused until the disks are back, the lost tables and models are dropped, or a machine is added.

Two earlier forms failed. The first refused whenever all machines stood in for a missed disk; the training simulation, which wipes disks one after another, then never wrote again. The second knew stand-ins by the machines in the groups; the store's simulation showed that a node whose disk had held nothing was trusted. [Disks that go missing in turn](writes-are-lost-if-disks-replaced-in-turn-return-together.md) have a file of their own.

**Cost.** The stored record of an address gains the field `displaced`, whose absence means false. While a replaced disk is missed, writes need one node that never replaced a disk, if the cluster has any, and such nodes take more than their share.

**Second look.** Mislaying only two of three disks [lost a write](write-was-lost-when-two-of-three-disks-returned.md) in a new test. That is fixed too.
