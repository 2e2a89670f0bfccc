# While a drain waited, writes were confirmed with one copy

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B6, which holds now
- **Test:** `StoreNodeTest.aWriteHasTwoCopiesWhileADrainWaitsForAnotherMachine`, `StoreSimulationTest`

**How it showed.** With two storing machines, one of them draining, every new file got one copy, and `weft status` said that none was missing. One lost disk then lost confirmed tables.

**Cause.** `GroupChooser` counted only active machines, and so took the cluster for one of a single machine. The status counted in the same way.

**Fix.** Draining machines now make up two, both for new files and in the status. A new group that takes in a draining node rewrites that node's entry, so a removal that was decided before fails. If the draining node is down, the write is refused. Also tried: two of three nodes draining, and the drain's end once a machine is added.

**Cost.** A cluster of two machines whose dead one is being drained takes no writes until another is added. Before, it took them with one copy.

**Second look.** A tester read for a draining node that is down, that shares a machine, or that is removed during a write. No way to one copy was found.
