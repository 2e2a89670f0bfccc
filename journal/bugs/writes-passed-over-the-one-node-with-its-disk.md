# A write could lie only on nodes without their disks, if every other node had once replaced a disk too

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the store's simulation (seed 31001104, with ambushes)
- **Reproduction:** none
- **Test:** `StoreNodeTest.aWriteOnNodesWithoutTheirDisksGetsACopyOnOneWhoseDiskWasReplacedLongAgo`

**How it showed.** Four nodes ran on empty folders, and a fifth had its own disk. A file was written to three of the four, and committed. Their disks were put back, and it was on none of its holders.

**Cause.** While a disk is missed, each new file gets a copy on a node that has replaced no disk. The fifth node had replaced one, earlier and for good. So no node qualified, and the rule for a cluster whose disks have all died in turn let the file go anywhere.

**Fix.** Where every node has replaced some disk, a new file gets a copy on a machine whose own disk is not missed, if there is one.

**Cost.** Such a write waits for that machine if it is down, as it does for a node with its first disk.
