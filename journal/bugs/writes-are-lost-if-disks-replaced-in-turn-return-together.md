# Writes are lost if all their holders started without their disks one after another, and the disks are put back together

- **Area:** store
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `StoreNodeTest.aWriteOutlivesDisksThatWereMislaidInTurnAndReturnTogether`
- **Known issue:** If nodes have run and taken writes on empty folders, put their disks back one node at a time, and wait each time until `weft status` shows no missing copies. Keep the folders that they ran on until then.

**How it showed.** By reading, and then in a test. Each node restarts on an empty folder, and its copies are rebuilt before the next does. Nothing is missing, and writes go on. Then every old disk is put back at once, and what was written meanwhile cannot be read.
The same can happen when over two thirds of the nodes lack their disks at once, and the others still have every file.

**Cause.** The cluster cannot tell this from the replacement of every disk in turn, after which it must take writes. Putting the disks back then removes every copy at once.

**Fix.** None yet. Refusing writes on all stand-ins was tried for [the case of a common boot](writes-on-nodes-without-their-disks-were-lost.md), and stops a cluster for good whose disks were really replaced. Refusing the returning disk would not help, since its stand-in has stopped by then.

**Cost.** None.
