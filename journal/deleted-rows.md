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

The price: a manifest no longer speaks for the files below it once the table has any deleted row, so a count opens them all. And a lost layer leaves no row of its table certain. It lies on the same nodes as the table's manifests, whose loss costs as much.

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
- For a lost manifest, `system.lost_files` counts the deleted rows below it too.
- `try` counts as not deterministic, so a condition within it conflicts with any change of the table.
