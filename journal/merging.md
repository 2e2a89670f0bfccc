# Merging small files

## The problem

An append wrote one file for each bucket, and nothing merged them. After 450 appends to 256 buckets, a lookup took 2.9 s, against 0.14 s after merging.
The remedy, `optimize`, was one statement over the whole table. Beside a single-row `UPDATE` every second or two it failed in five runs of five. It shuffled the rows, so a query for a short
period read 40 MB instead of 1.3 MB. A second run rewrote all that the first had written, and each used up a version.

## One file for a small append

Only lookups use buckets, and a manifest's entry already had a range of them. So a file across buckets needed no change to any reader.

The hard part is that Trino deals an insert's rows to many writers before anyone knows how many there are.

| Option | Why not |
|---|---|
| No routing for inserts | A large insert writes buckets times writers files |
| Choose by the plan's estimate | There is none for `UNNEST` or a table function, which is how batches arrive |
| **Each sender's first 20,000 rows go to one writer** | Chosen. Any writer can take any row, so the routing may have state. A large insert pays one more small file for each bucket |

## Who loses a race

A `DELETE`, `UPDATE` or `MERGE` names the files that it rewrote, and a merge may have replaced them meanwhile. These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Restart the statement | Trino restarts at the same snapshot, and a long statement could lose again and again |
| Merges wait while a change runs | The snapshot is taken before the connector learns that the statement is a change, so a gap remains. Steady updates would stop all merging |
| Map the deleted rows into the merged files | The gateway would rewrite data inside a commit |
| **The statement undoes the steps in its way** | Chosen, until [deleted rows](deleted-rows.md) could follow a merge. It touches only manifests, and costs the merge's work, never the user's |

We first took any difference in the files that a statement had read for a conflict, once some other change had committed. A test of two changes after one merge failed: the first one's undoing looked like a change to the second.
So `RivalChanges` leaves out both the merges and their undoing.

Merging still makes two users' changes meet in one file more often, as does a loose file.

## Five writes

The append is one write, so four remain to go from a kilobyte to tens of megabytes. Loose files are joined 32 at a time, dealt when they hold 16 kB for each bucket, and then joined 8 at a time.
Fixed counts would leave ever more small files that may not be written again, so each such file makes its chain wait for more. `MergePolicyTest` plays 50,000 appends of eight shapes.

A table at rest is tidied further. Rest is judged against the table's own pace, since a table with one append a minute would otherwise be dealt after every few. A last write at rest must double the chain's spent bytes.

An updated row is old, and in a new file it would stretch that file's bounds in time. So such rows have a chain of their own until they are dealt. The rest of their file keeps its place.

The count leaves out the copies that users' changes make. Those rewrite whole files, and only deletion vectors would bound them.

## Measured

All on a shared Zen 5 EPYC at a load of 80 to 110, once each, with every answer checked and no job beside. The table has 256 buckets and 4 million rows of three columns.
Each figure is a ratio to the same rows loaded at once. *Growing* is the table as it was at its last append, and *at rest* is the table once the merger had ended.

| Run | Scan, at rest | Lookup, at rest | Scan, growing | Lookup, growing | Most writes of a row | All data bytes written |
|---|--:|--:|--:|--:|--:|--:|
| `weft bench appends --appends 1000 --rows 4000 --update-every 25`: three nodes, SQL, wall time | 0.90 | 1.02 | 2.7 | 6.6 | 5 | 7.5 |
| 20,000 appends and 200 updates in one process, without SQL: the readers' processor time | 1.06 | 1.32 | 1.27 | 14 | 5 | 6.6 |

- The second run's baseline is kind, since its one writer ran short of memory and made 488 files. That run ended with two files in each bucket, because the last join ran beside the last deal. Deals now go first, and the first run ended with 257 files.
- We wanted lookups within 1.5 times throughout, and have that only at rest. At the second run's end a lookup opened 68 files and read 16 times the bytes, for 22 ms instead of 1.6.
  Joined loose files with a row group for each range of buckets should cut most of the bytes. That is not tried.
- We wanted all bytes within five times too. The last column also holds the updates' copies, the footers of tiny files, and any step that lost to an update. We did not separate those.
- 5,120 files of 40 columns in format 2 became 256 within 15 s of the node's start, with a heap of 512 MB. After 60 more appends, `optimize` took 16 s.

## Tried against a model

Four clients with exact models of their own rows appended, changed and read through three gateways, while files merged, columns changed and each gateway was killed. No answer was wrong.
Random schedules of commits in one process found one fault in some 800 changes. If a rival deleted all of a merged file, and undid only that file's next merge, a `MERGE` that had read those rows and only inserted saw no conflict.
`RivalChanges` looked for the returned files among those that the statement had seen, and now looks among those that each undone merge had. Then 1,110 changes showed no conflict missed, and none without a rival.
