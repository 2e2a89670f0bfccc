# A version that was written while two of three nodes lacked their disks was lost when the disks returned

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `StoreNodeTest.aWriteOnTwoOfThreeNodesWithoutTheirDisksOutlivesTheReturnOfTheDisks`, `StoreNodeTest.theLastNodeWithItsFirstDiskDoesNotGetEveryFile`

**How it showed.** By reading, and then in the first test, which failed before the fix. Two nodes booted on empty folders, and took both copies of a new file. Their disks were put back together, and the file was lost.

**Cause.** [Stand-ins](writes-on-nodes-without-their-disks-were-lost.md) were avoided only while some group had no holder left. Here the third node still had every file.

**Fix.** A new file whose holders would all have replaced a disk now puts one copy on a node that has not, whether or not any file is missed. That holds while at least a third of the usable nodes are such; below that they would fill up.
What is left is the case of [disks that were replaced in turn](writes-are-lost-if-disks-replaced-in-turn-return-together.md).

**Cost.** Nodes that never replaced a disk may get more than their share of new files. A writer reads the catalog once more after each change of the members.

**Second look.** By reading, the exchange keeps a group's size and its different machines, cannot take away its only steady member, and gives every writer the same group for a key. It never refuses a write; while no node with its first disk is up, it does nothing.
