# Repair and drain waited for ever on a node whose disk was dead or full

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B7, which holds now
- **Test:** `StoreNodeTest.aHolderWhoseDiskTakesNoCopiesIsReplacedThoughItsProcessLives`, `StoreNodeTest.aDrainPassesOverAFullDiskAndGivesUpOnAFailingOne`, `StoreNodeTest.aDrainEndsBesideADeadDiskOnceTwoOtherMachinesHaveItsFiles`, `StoreSimulationTest`

**How it showed.** A holder whose disk had died was never replaced while its process lived, and a node that took no files was chosen as a newcomer.

**Cause.** `Regrouping` knew only whether a node answered.

**Fix.** Each node reports how much room it has, which is none while its disk is full or refuses copies. A newcomer must have room for the whole group. A holder that has lacked copies for a minute, with no room, is replaced. A drain no longer waits for a third holder that is silent or failing, once two sound ones stay. Whatever a repair or drain still waits for is shown by `weft status`, `weft drain` and `system.copy_groups`.

**Cost.** If no node has room for all of a group, its repair waits and says so. Before, it filled some node's disk with a part. The nodes' reports gain fields.

**Second look.** A tester read for a holder that is wrongly taken to have failed. It only becomes a leaver, and is read from until the others have every file, so no copy is lost.
