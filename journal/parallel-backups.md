# Backups that every node writes

**The problem.** A backup of 2.1 GB took 22 s, through one gateway to one client, which makes five days for 40 TB. One that was stopped at 1.4 GB began anew, and one without changes read all
2.07 GB of its folder. After the loss of one triple, a backup that had all 15 lost files was of no use, since only a whole database could be restored, and no statement could give the files up.

**The roofline.** 40 TB on 400 nodes are 100 GB for each. That is 17 minutes at 100 MB/s, and an hour needs 28 MB/s from each node, or 11 GB/s into the target.

## Decisions

Only the chosen options were built. The others were weighed on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| A folder that only the client has | Refused, before any file is written | Keeping the stream through the gateway: two mechanisms, of which the old one cannot finish. Taking the path for the nodes' unasked: a one-node cluster would confirm a backup on its own disk. The price is that a user now needs S3 or a mount |
| Where a backup's progress is kept | Nowhere. A listing shows it, since an object appears only when whole | Checkpoints, which can disagree with the target |
| Where a restore's is kept | Checkpoints in the catalog, since new files die with their lease unless something names them | |
| Who drives | The gateway that got the command | A record that the leader resumes unasked. It would have to store the keys for S3 |
| Checksums | The one in each reference, even for formats 1 and 2 | A second one in the index, which a resumed backup would have to read the file for |
| Who writes a file | Whichever holder is free first | A hash, by which one slow node holds up all |
| Two writers | Marks, and a date that is written in two steps | File locks, which S3 lacks. Conditional writes, which [some servers ignore](bugs/conditional-writes-were-taken-on-trust.md) |
| S3's client | Amazon's, used directly | Trino's file system. Its stream holds each part in the heap, and has no way to give up a half-written file |
| A lost file | Goes back under its old reference | A new file, for which every manifest and recipe above it must be rewritten |

**Marks alone left a hole.** A writer looks for its mark before every 64 deletions. If it is paused just then, until another has taken over, it still makes those. After `UNDROP TABLE` the other may need those very files, find them listed,
and confirm a backup that then loses them. The writer could have spared all that its snapshot can still bring back, but that means walking a day's history, and `weft backups expire` may run on another cluster.
Instead it names the 64 files in a notice before it looks for its mark. A successor that needs one of them refuses, until the notice is gone or its gateway says that the writer has ended.
That costs three more requests for 64 deletions, and 16 kB that are held back so that a notice fits on a full disk.

## Measured

On one shared Zen 5 EPYC under a load of over 100, with a dedicated gateway, a table of 0.6 GB in 47 buckets, and a folder on the nodes' own disk. Every restored table had its checksum.
About 2 s of each wall time are the start of the command, and all nodes share one disk, so only processor times and bytes say anything.

| Workers | 2, through the gateway | 2 | 4 | 6 |
|---|--:|--:|--:|--:|
| Backup, three runs, s | 7.0 to 8.3 | 2.5 to 2.7 | 2.6 to 3.0 | 2.7 to 2.9 |
| Read by the gateway, MB | 612 to 615 | 2 | 0 to 3 | 1 to 4 |
| The gateway's processor time, s for each GB | 7.6 to 13.8 | 0.5 to 1.3 | 0.7 to 1.0 | 0.8 to 1.3 |
| All workers' | 2.8 to 4.5 | 1.8 to 2.8 | 3.5 to 5.3 | 2.8 to 3.3 |
| Written by the busiest worker, MB | 391 | 310 | 168 | 117 |
| A second backup, s | 1.9 | 1.9 | 1.9 | 2.2 |
| Restore into fresh processes, one run, s | 8.4 | 2.8 | 4.4 | 6.5 |
| Read by the gateway for it, MB | 1,810 | 2 | 8 | 12 |

The restore got slower with more workers here. It makes three copies where two workers make two, on the same disk, and each process starts cold.

To see the dealing alone, the real `ArchiveWriter` and `FileDealer` ran in one process against a model: files of 16 to 240 MB on three holders each, no bytes moved, and 100 MB/s for each node, with time running 50 times as fast.

| Nodes | 2 | 4 | 6 | 24 | 400 |
|---|--:|--:|--:|--:|--:|
| MB/s | 194 | 393 | 581 | 2,213 | 21,957 |
| Share of the links | 97% | 98% | 97% | 92% | 55% |

The last column is 312,500 files, or 40 TB, in 30 minutes, within a heap of 300 MB. The model counts the busy machine's own delays fifty times over, which probably explains most of the gap to 17 minutes. No real cluster of that size was run.

Real processes were also killed under a backup of 479 MB. Without a worker it finished, and without its client too. After the gateway's death the next one wrote the remaining 141 MB.
A restore from S3 finished with the right rows after its gateway was killed, and then a worker. It had kept only 15 MB, probably because the twelve batches under way, of up to 32 MB each, were most of so small a backup.
Against S3Proxy the backup took 60 s, and whose time that was has not been measured.

`BackupSimulationTest` has all three gateways back up to one target under the store's faults, and checks after every change to the target that each date is whole. It passed 3,000 schedules beyond those of the suite.

## Tried by someone else

On six nodes, beside appends, merges, a job and a growing cluster, every backup came back with its checksum after a killed or paused worker, a killed client and a killed gateway. Tables and models of a backup of format 2 came back singly, and trained on to the same bits. These faults were mended:

- Of three restores of different things at once, one failed with "Another restore has begun", since records are staged in one place. The one that gives way now waits, and stages again.
- Whether a backup took a table's pages of history was decided when a page was last written. After `keep_versions` was raised, it could lack kept versions; and one counted page brought all the day's along. It is now decided for each page, at the backup.
- A model that came back under another name showed its refitted and restored versions as clones of the old name. `--as` also took a name with a slash.

## Wrong guesses

- **That it is enough for a node to look for the mark before it writes.** A gateway that holds every file may take them all itself, and the backup then lies on its own disk. Now every node is asked first.
- **That writing off a table's files would let backups go on.** The recipes of models that were trained on the table name those files too, and cannot be deleted. They now let go of the roots that lead to lost files.
- **That a query fails once its files are lost.** The gateway had cached the small ones, and answered rightly.
