# A write could lie only on nodes without their disks, if one of those disks had held nothing

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the store's simulation (seed 31001094, with ambushes)
- **Reproduction:** none
- **Test:** `StoreNodeTest.aWriteDoesNotRelyOnANodeWhoseMislaidDiskHeldNothing`

**How it showed.** Four storing nodes ran on empty folders. A fifth had its own disk, which had been mislaid and put back before. A file was written to three of the four, and committed. Their disks were put back, and it was on none of its holders.

**Cause.** Where every node has replaced some disk, [any machine whose disk is not missed](writes-passed-over-the-one-node-with-its-disk.md) was trusted. But two of the four had been drained before they lost their disks, so no group missed those.

**Fix.** Of those machines, only the node that has been at its address the longest is trusted, by writers and by repair. Nodes that come up without their disks all come after one that has kept its own. A node that joins again leaves its address's entry alone, so the entry's revision tells its age.

**Cost.** While a disk is missed and every node has replaced one, that node gets a copy of each new file, and writes wait if it is down or full. Adding a machine, or dropping what is lost, ends that.

**What is left.** Age is a guess: the eldest may itself have run on an empty folder all along. That is the case of [disks that were replaced in turn](writes-are-lost-if-disks-replaced-in-turn-return-together.md).
