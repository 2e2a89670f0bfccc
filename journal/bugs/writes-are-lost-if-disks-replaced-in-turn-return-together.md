# Writes are out of reach if all their holders started without their disks one after another, and the disks are put back together

- **Area:** store
- **Class:** LOSS
- **State:** open
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `StoreNodeTest.aWriteStaysReadableWhenDisksThatWereMislaidInTurnReturnTogether`, which is expected to fail, and `StoreNodeTest.aWriteOutlivesDisksThatWereMislaidInTurnAndReturnTogether`; for the refusal, `MountGuardTest` and `MountedDiskTest`
- **Known issue:** If every holder of a write is given an older disk back at once, that write is out of reach until one of the disks that were taken out returns. Put disks back one node at a time, and keep the others until `weft status` shows no missing copies.

**How it showed.** By reading, and then in a test. Each node restarts on an empty folder, and its copies are rebuilt before the next does. Nothing is missing, and writes go on. Then every old disk is put back at once, and what was written meanwhile cannot be read.
The error said that the machines had lost their disks, to an operator who had just put those back, and who had no reason to keep the folders that they had run on.
The same can happen when over two thirds of the nodes lack their disks at once, and the others still have every file.

**Cause.** Putting the disks back takes every copy of those writes out of the cluster at one stroke. They are only in the stand-in folders, on which no node runs any more.

**What cannot be done.** The first test demands that the write be read at once. Its bytes then exist only in folders whose paths no running node knows, and that may lie under the returned mounts. So only two moments are left.

- *Refusing the write.* Until the disks return, this is step for step the history of a cluster whose disks all died in turn, and which must take writes with no operator. Refusing [was tried](writes-on-nodes-without-their-disks-were-lost.md), and stopped such a cluster for good.
- *Refusing the returning disk.* It has its stand-in's address, so the stand-in has stopped by then, and no byte is saved. A refusal would only withhold that disk's own copies, and a gateway's vote.

**Fix.** Only in part. What can be promised is that the operator is told, and that nothing is given up. The error of a read, `weft status` and the leader's log now name each folder that had the file, by its node's id and its machine, and the status exits with 1.
The group keeps its former holders for as long as anything needs its files. Once any one of those folders is back, in its old place or as a further node, every file can be read and is copied again.
The second test shows that for either folder in either way, after longer than an empty group would be kept. It was also done by hand with real processes, two workers and a dedicated gateway. Before the fix that test failed only for want of the names.

All this needs a catalog that remembers the writes. If most of the gateways are among those nodes, their catalogs go back in time too, which is [a limit of the catalog](../../docs/limits.md).

**Cost.** None. The writes are gone if the operator erases all those folders, as they are when any file's holders all lose their disks at once.

**Second look.** The argument holds, by reading: no rule can both let a cluster whose disks died in turn write with no operator, and keep those writes when every copy is taken away at once. But confirmed data still goes out of reach, against [P89](../promises.md), and naming the folders is no fix. So the bug is open again, with its old test.

**The usual way in is closed.** Both moments above come too late, but there is an earlier one: the stand-in's start. A disk that is merely not mounted differs from one that was replaced in that nothing is mounted there, and [a note outside the folder](../missing-mounts.md) remembers that something was. Such a node now does not start. The catalog holds that note too, which covers a new container.

**What is left.** An operator mounts other disks in turn and then swaps all the old ones back at once, or overrules the refusal, or starts most gateways in new containers without their disks, so that neither a note nor a catalog survives. Every copy of the later writes is then taken away at one stroke, which the store does not promise to survive. The first test still shows that, since its disks are swapped below the guard.
