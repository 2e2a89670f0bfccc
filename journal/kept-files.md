# Keeping unneeded files for a day, in room that counts as free

## The problem

Two losses had been declared beyond cure: [a recovery from an old disk](bugs/recovery-from-an-old-disk-names-deleted-files.md) names deleted files, and [a drain](bugs/drain-trusts-copies-that-went-bad-after-their-check.md) deletes a copy just as the others fail. Both arguments assumed that freeing room means deleting.
Most disks are mostly empty. But a node with 8 GB must still get a dropped table's room within seconds, and a night's checkpoints must not push out what is worth keeping.

## Where to keep them

Only the chosen option of each table was built.

| Option | Judgement |
|---|---|
| Old roots stay in the catalog for a day | The leader and every holder would list a day's files in memory, and repair them. A full disk would need a commit before it could free a byte, and a recovery loses that very record |
| Each node delays its deletions in place | It needs a time for each file, in memory or by a `stat` of each, and such copies would look like a finder's |
| **Each node renames the copy into `kept/T/`** | Chosen. The collector's rule and its proof are untouched, and the disk is the index |

T is the end of a 24th of the retention, so a file stays 24 to 25 hours, and a lookup tries at most 25 folders, and only those that have its group. The wall clock is used, because restarts must not begin the day anew; a jump only changes how long files stay.
Copies expire only during a sweep, and not those of a group that may want them. Otherwise a cluster that waited two days for its recovery would delete on starting what it is about to need.

## Which files

| Option | Judgement |
|---|---|
| Those of groups with three copies | Our first choice, since it needs no mark. It is wrong: a running job's latest version gets a third copy every five minutes, and embeddings' runs always have three |
| The leader says what a table had reached | It forgets at each election, and a node that was away gets no such word |
| A field in `FileRef` or in the copy | Changes every stored reference, or costs a read for each deletion |
| **A short serial marks what is not kept** | Chosen. No format changes, and the tables of earlier releases are kept without a migration |

So the checkpoints of earlier releases are kept once too, as are restored versions that had three copies, and one old table file in a million is not. A node that has left a group keeps all its copies of it, whatever they are.

## Taking them back

A read looks among the kept copies, so a recovered table can be read at once where its holders are the same. A holder moves back all that its list names before it reads any, since reading may take hours, in which a write could have their room. Each counts as a copy only once it has been read whole; otherwise it would slip past a drain's audit.

For other nodes we reused the *finders*. Each node reports the groups of which it keeps something, and joins as a leaver if no holder of such a group is complete. Sending the lost files' names to all nodes was the other way. It is more exact, but it needs sampling, and a holder with a dead disk never makes a file count as lost, which is the very case of seed 9306685.

## Giving way

`DiskRoom` counts kept bytes as free and makes them real on demand. Drafts ask every 4 MB and spills every 2 MB. For the catalog's log and other programs, the disk monitor keeps 288 MB empty, once a second and from before the node joins.
In a local cluster one node's write may need the room of another's files. The leader tells each node its neighbours on the same host and device, and it asks them when its own are used up.

| On one busy machine | No kept files | A million |
|---|---|---|
| Live heap | 54.3 MB | 54.6 MB |
| From start to joining | 2.2 s | 6.4 s; 16.5 s when they had just been written, and had to be synced |

A disk that another program had filled got its room back at about 12,000 files a second. Three local nodes on 1,200 MB wrote and dropped a table of 585 MB three times, and a recovery from an old catalog read it whole, or listed it once its room had been taken.

## Asking before a recovery

Waiting gateways have applied nothing, and nodes that start meanwhile have no store yet. So the newest gateway plays its log on the side (`CatalogPreview`), every node answers `FileSearch` from before it joins, and the command walks the manifests itself.
It asks only if something would be lacking or it cannot tell, so scripts that recover a whole cluster need no change. Naming new voters can end the gateways' wait by itself, so that step now comes after the answer.

## The drain's rule

It counts only machines that are up, and commits only if no member has changed, so two drains cannot each count on the other. We considered exempting a dead node, whose drain deletes nothing. But a node that is merely stopped looks the same, and the command ends by saying that its machine may go.

## How it is tested

The simulation's disks now keep files, and it fails if a node deletes a table's file with room and time left. Letting any kept copy stand in for a holder's would have hidden a collector that takes live files. So one counts only after a recovery, or if every holder's copy was destroyed while a move was under way.
For the same reason `weft faults` runs with `0s` unless the environment says otherwise.
Seed 9306685 still met its two faults, and ended well. [Ambushes](small-groups.md#the-simulation) have since taken its place. A second kind of schedule adds checkpoints, and recoveries from old catalogs.

Seeds 20,000,000 to 20,000,799 and 20,001,000 to 20,003,499 pass in both kinds: 6,600 schedules. The first run found that adding kept bytes overflowed on a disk that calls itself endless.
