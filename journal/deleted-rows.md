# Deleted rows

## The problem

`DELETE`, `UPDATE` and `MERGE` rewrote each file in which they changed a row. On 40 million readings one row wrote 134 MB in 9.5 s, and 100 scattered rows wrote the whole table of 650 MB in 18 s. Of two such statements one failed.
The load to design for is 1,000 scattered corrections a minute, all night, in a table of thousands of files that is appended to each second.

## Who reads a file, or a manifest's figures

| Reader | How it learns of deleted rows |
|---|---|
| Scans, training's scans and their shares, stubs and stored hashes, unloading | The split carries the entry's `DeletedRows`, and `DataFileReader` cannot be made without them. Stubs are made only for rows that live |
| Lookups, and the short path | The same splits. `KeyIndexes` still indexes the file, and drops deleted matches |
| The merger, and the joining of a small insert | The same reader |
| Counts, minima and maxima from manifests, and a `DELETE` of whole files | `ManifestEntry.exactColumn` and `knowsRows` |
| Skipping by bounds | Needs nothing: bounds that are too wide only cost a read |
| Statistics, `$files`, `$versions`, `system.lost_files` | An entry's count, and the sum of the roots', are of live rows |
| History, undo, dropped tables, frozen sources, backups, restores, repair and collection | They keep or copy roots, and what manifests list. None changed |
| Shared answers and kept pieces | They go by the version, or by frozen roots |
| Writing off lost files | Gives up a file whose bitmap is lost, so that no deleted row comes back |

## Where the bitmaps lie

Only the last was built. The others fell to arithmetic, for 1,000 rows in 5,000 files of 30 columns.

| Option | Why not |
|---|---|
| A bitmap file beside each data file | 900 files a minute, three copies each, and all manifests rewritten too |
| The bitmap in the file's entry | Every correction rewrites all ten manifests, about 4 MB, in the table's turn, and with all earlier bitmaps. At 300,000 files it is 200 MB |
| Deleting by key, as a list that scans join with | Tables have no keys, and every scan would pay for a join |
| **A root of its own for each commit, joined eight at a time** | One file, whose size follows from the correction alone. A row is rewritten once for each factor of eight |

Such a root counts no files and fewer than no rows, so everything that adds up, keeps or copies roots was right without a change, and manifests keep their format. It lists its data files as children, since a restore renames only those in time.
So whoever removes a file must rewrite the layers that name it.

The price: a manifest no longer speaks for the files below it once the table has any deleted row, so a count opens them all. And a lost layer leaves no row of its table certain. It usually lies on the same nodes as the table's manifests, whose loss costs as much.

## A merge beside a correction

Before, a statement undid the merges in its way, and a merge gave way to any statement.

| Option | Why not |
|---|---|
| Keep that | Undoing would revive the rows that a second statement had deleted from the merged file, so one of the two would have to fail. And a correction each minute would starve every long step |
| Find the moved rows by their values | Equal rows are interchangeable, so it is right. But it scans the outputs inside a commit |
| Offsets, since merges keep the order | Not true of a deal into buckets, or of a sort |
| **Each step records where its rows came from** | Runs of neighbours: a few bytes for a join, and about three a row for a deal. Whichever commits second follows them |

## When two changes conflict

A change depends on the rows that its condition matches. The scan's predicate is too coarse: it is empty for `id % 2 = 0`, and for every `MERGE`. So the planner hands over the compiled filter, and the join's keys come as its dynamic filter.
Trino puts a tiny target on the side of the join that gets none, so `TellConditions` turns the join round if the source is small. Only when another change has committed meanwhile does the gateway read anything: the condition's columns of the rows that came or went.
For a plain `DELETE` or `UPDATE` the rows that went need no reading, since any that it matches are in its own bitmap.

Conflicts by file had also kept two statements apart that each counted the table in a subquery and then changed a different row. So every scan of the statement's own table is now a condition.

Wrong guess: we first took the union of the keys over all attempts of a restarted statement. An attempt that died before it knew its keys then matched everything, and the seeded test met a false conflict in its first kill.

## Folding

A file is rewritten for its deleted rows alone when they are an eighth of it and a megabyte, when 16 of its bitmaps lie in other files, or after seven days. Scattered corrections touch every file, so the age sets how often such a table is rewritten whole:
a week is 66 MB/s for 40 TB, and a day would be 460.

## One file for a correction's new rows

The bitmaps were not the only source of tiny files. Trino deals the new rows of a change to all writers, and each wrote a file for each partition, so 1,000 scattered rows could make 1,000 files.

| Option | Why not |
|---|---|
| Join them before the commit, as a small insert's are | They have been written and synced by then |
| Send the rows to the gateway | A second way of writing rows |
| **Route each sender's first 20,000 rows to one writer, which lets more than eight partitions share a file** | Chosen. Only skipping depends on a file's partition. Such `SCATTERED` files are joined among themselves, and dealt into partitions at 8 MB |

## Measured

One node of 6 GB on eleven cores of an Emerald Rapids Xeon, which others kept at a load of 50 to 90, so the times are rough. The table is the 40 million readings of `weft bench everyday correct`, copied, in 675 MB whose order the copy had lost.
Times are medians of five, and bytes are those of the store's new files in a second run. The figures from before are those that started this work, on four cores, and were not repeated in turn.

| | Before | Now | Range | Written | Target |
|---|--:|--:|--:|--:|--:|
| One row | 9.5 s, 134 MB | 0.50 s | 0.38 to 0.67 | 1.5 kB | 0.5 s, 1 MB |
| 100 scattered rows | 18 s, 650 MB | 0.99 s | 0.96 to 1.27 | 8 kB | 2 s, 1 MB |
| 1,000 scattered rows | | 1.95 s | 1.41 to 2.09 | 37 kB | |
| A scan with 1% deleted, and with none, in turn | | 0.60 and 0.49 s | 0.44 to 0.79, and 0.41 to 0.58 | | 1.15 times |

- The second run was slower: 0.6 to 0.7 s for one row, and 1.2 to 2.1 s for 100. Each correction wrote three files. One row still takes 3.3 processor seconds, to find it among rows that are out of order.
- The scan's ratio is 1.2 by the clock and 1.05 by processor time. This machine cannot tell which is nearer the truth. Nothing has been tuned: each column of a page with a deleted row is copied once.
- Lookups and appends were not timed against the old code.
- We first took the bytes from the kernel's count for the node's process. That gave 2 to 3 MB for any statement, a thousand times the new files, so it measures something else.
- **A cost:** `min` and `max` read every file that has a deleted row, since its bound may be gone. After 1,300 scattered corrections `max(read_at)` took 1.2 s, and `count(*)` 0.1. That has since been [cured](stopping-early.md).

The night in small: a table of 3,000 partitions took 80 `MERGE`s of 1,000 scattered rows, beside 130 appends and a second client's 28 `MERGE`s of other keys. None met a conflict, and the sums were right. The first took 1.4 s and the last 0.6.
One wrote about 45 kB, and up to 480 kB with the merges that ran beside it. The table ended with 3,028 files.

## Tried against a model

`RacingChangesTest` begins and commits changes and merges in any order, and demands that a change fails if what it read has changed, and only if a matching row was touched. Thirteen seeds passed, each with about 50 conflicts, 150 commits beside a rival, 30 that followed a merge and 20 merges that took late deletions.
It caught four of five planted faults. The fifth, dropping a whole file of which a rival had deleted a row, was too rare and got a test of its own. `RandomChanges` does the like through SQL, under a kill, and compares every way of reading.

## A second reader's trials

On four nodes with no retention, none of these lost a row or gave a wrong answer.

| Trial | Oracle |
|---|---|
| Random changes of a plain, a bucketed and a partitioned table, and of one that is both | 2,282 counts, extremes, lookups, joins and old versions, against a model in Python |
| 32 pairs at once on two gateways, 29 of them open to write skew through subqueries, views and joins | Both serial orders |
| Seven writers with transfers, toggled keys, inserts and `optimize`, under three kills | Each row lists the statements that changed it: 1,032 confirmed ones, 110 in doubt |
| Training on a table with deletions, and a job beside a deletion, `optimize` and a kill | The same bits as on a clean copy |
| A lost layer, pack, data file and manifest, restored and then written off | No deleted row came back |
| A folder of the release that was killed just after its merges, then corrected and backed up | Sums |

`RacingChangesTest` passed without two guards, `someAreGone` and the search for kept rows that went, so each now has a case of its own.

What remains:

- A layer of 228 bytes took all 190,002 rows of its table with it when it was written off. It shares the nodes of the table's *new* manifests only: a restore places each manifest by itself, and a node that is down sends a layer elsewhere.
- For a lost manifest, `system.lost_files` counted the deleted rows below it too. That is [mended](bugs/lost-manifest-counted-deleted-rows.md).
- `try` counts as not deterministic, so a condition within it conflicts with any change of the table.
