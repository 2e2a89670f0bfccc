# Drawing before the join

## The problem

A night of the main job learns from 0.25% of its source, which joins shipments with the aggregates of their readings. Yet each scan joined and aggregated all rows, and then threw nearly all away.
On two nodes of 1 GB, such a job read its columns seven times, and took 11 to 37 times as long as a query that sums them. With scattered whole numbers for keys, every slice read all tables again.
With tracking numbers there were no slices: on one node of 1 GB, `CREATE MODEL` ran out of memory at three million shipments.

## The order had to change first

We had thought that this was a matter of pushing a condition down. But there was no condition to push.

- A row's segment came from a hash of all its values, which exist only after the join.
- Its position needed the exact number of rows in all earlier segments, and under an inner join that is the whole join again. [Slices](source-slices.md) had been chosen for this reason.

| Way to do without those counts | Verdict |
|---|---|
| Count the id's table, and pass its other rows on hollow | Exact only for a left join that keeps every row once. The order would depend on the plan |
| Join the keys alone, to count | It holds and shuffles every key, which is most of the cost |
| Record a cursor in each version | `training_batch` and a job that goes on would need the history of all runs |
| Treat each 64th of the ids as a source of its own | The collectors would not change. But a job that needs half of the rows would scan 32 times, and a rare class needs far more than its 64th |
| Take the size from the tables' growth | A source that keeps its last twelve months does not grow, and its segments would be fed twice |
| **Give each segment a quota, from a fixed sample of ids** | Built. The others were dropped by reasoning |

So a model that is *drawn by its ids* has segments and held-out ranks by the hash of the id. Each class has a *pilot*: a fixed range of ids that had 65,536 to 131,072 rows at the fit, or the whole class. Pilots give each class's
size to 0.4%, and every segment feeds an equal part of that. A segment with more rows leaves some out, others in each pass, and one with fewer repeats some. By arithmetic, that is under 1% of the rows. The order is defined on the
source's rows alone, so drawing before and after the join give the same batches, and the choice between them is free.

One pilot for all classes would have had 7 rows of a class of 0.01%. Held-out rows are weighed by their ranks' bounds, since a pilot may have none of a day's.

## Stages

`StageSources` cuts the plan below its joins, into *branches* that read tables row by row. A stage runs the same query, but only one branch is left of it, and its rows go to the store. The last query reads those files in the branches' place.

| Option | Verdict |
|---|---|
| A condition on the id's hash, which Trino carries across equal keys | It needs no copies. But a rare class wants a quarter or all of the ids, and readings have no label. A grouping by scattered keys also cannot be cut into pieces, so a kill would repeat all |
| Trino's dynamic filters | They give up beyond some thousand keys |
| Temporary tables in the snapshot's place | Vectors would be read and copied, and a table that is used twice needs two copies under one name |
| Let Trino spill in more parts | No new files, but nothing is kept after a fault |
| **Copy the chosen rows, and filter the next table by their keys** | Built. One mechanism serves equal keys, other keys, keys of several columns, and, without a filter, partitioning |

The Bloom filter has 16 bits for a key, and all five bits of a key in one word. A wrong pass costs room and finds no partner, so no filter is kept.
A label or key that can fail is computed under `try`, since the join may drop its row. Under another user's view it is not computed at all. Stages have shares of files, and are kept as any scan's pieces are.

Trino takes a table function for an empty table, and would broadcast it. So joins with a stage get their distribution at the cut.

## Fitting

`CREATE MODEL` and `REFIT` take one in 8 to 256 of the ids, for at least 262,144 rows. A further stage then looks for rows of other classes than those found. It is skipped for a boolean, and reads only the id's table if there are none.
If the label is not in that table, it joins all rows. The rows that a holdout's condition leaves out are counted in the same pass, where they had a scan of their own.

A sample of ids misses an id that many rows share, such as an empty text, or is swamped by it. So the first stage counts all its rows in 256 bins of ids. If over 1% stand out, the fit takes all rows and the old order, and a job fails and asks for a `REFIT`.

## What it gave

Two nodes of 1 GB and two cores each, on an AMD Zen 5 that other work kept very busy. Each shipment has five readings, the label is true in 0.5% of the rows, the last month is held out, and a job takes 0.25% of the rows.
The measure is a query that sums the same columns, run just before each job. Bytes are all that the processes read, with sockets and temporary files. The old and the new build did not run in turn, so trust bytes more than seconds.

| Shipments | Keys | Build | Bytes, over the query's | Time, over the query's |
|---|---|---|--:|--:|
| 2.1 million | In order | 45dc9e81 | 7.0, 7.4 | 11, 16 |
| | Scattered numbers | 45dc9e81 | 7.1, 7.4 | 13, 31 |
| | Scattered text | 45dc9e81 | 8.1 | 37 |
| | In order | New | 2.1, 1.9 | 5.5, 4.3 |
| | Scattered text | New | 2.2, 2.1 | 3.8, 3.8 |
| 21 million | Scattered text | New | 1.12, 1.14, 1.13 | 1.39, 1.54, 1.46 |
| | | The same, beside a run of tests | 1.08, 1.15, 1.10, 1.15 | 0.9, 1.7, 2.0, 1.8 |
| | | Also drawn by class, beside tests | 1.08, 1.11 | 0.9, 1.4 |

The times are of the whole job for the small tables, and until its spool was ready for the large. There each node held 2.6 GB, which is 2.6 times its memory; our disk had no room for four times.
`CREATE MODEL` read them 1.1 to 1.2 times. With 30 million shipments on one such node, the old build's ran out of memory after 163 s.

The limit is one read of the columns, and a hash of each key. A pass also joins about 300,000 shipments whatever their number, most of them for the pilots and the held-out rows, and moves their copies about six times. That is why the small tables miss the aim of 1.3.
The small runs came before the fit recorded what a condition holds out, and took that whole month.

A node that was killed in the midst of the readings, and started again, cost no second read of the shipments, and the job had the quiet one's fingerprint.

A profile put 24% of the samples in two accessors, for a key's hash and for NULLs. Going round them gained nothing that these runs could show: a job took 28 to 44 s of processor before, and 30 to 37 s after.
We have not measured partitioning on large tables, nor what the quotas do to a model's loss.

## What someone who did not write it found

The plan's cuts held, and the faults were all in what a sample stands for.

| Tried | Outcome |
|---|---|
| Twenty sources by hand, on a cluster with stages and one without: `LIMIT`, `DISTINCT`, `ROLLUP`, `EXCEPT`, self-joins, groups and windows by other keys, keys cast to numbers, decimals and `CHAR`, views, series | The same fingerprints, held-out losses and counts |
| 2.4 million shipments on three nodes. The leader was killed as each stage began and as the joins did, and once another node | The quiet job's fingerprint and held-out loss |
| A model of 45dc9e81, refitted to a sample of one in 16, whose table then grew tenfold | No held-out row was in a batch |
| A table that shrank tenfold, gained identical rows without ids, or lost a class | The jobs ran, and the last was withheld |
| `max_skipped_share = 0` | [Ten rows of a new class went unseen](bugs/sample-hid-skipped-rows-from-a-strict-limit.md) |
| 670,000 customers, embedded | [Counted as a third of that](bugs/sample-undercounted-keys.md) |
| A label that is true in three rows | [The class started as a common one](bugs/sample-left-a-rare-class-without-a-size.md) |
| One device with many readings | [The job failed](bugs/busy-id-failed-a-grouped-source.md) |

## What is left

- A stored model keeps the old order until its next `REFIT`, and so does one that was fitted to under two million rows, or whose `sample_weight` is not in the id's table. [Other weights came later](what-a-source-costs.md#weights).
- Rare keys are counted in all rows. Once a model with embeddings repeats a row, which a rare class does within a few nights, each pass joins everything.
- A partition needs room for its tables' columns three times over. Without it, ranges of a whole number read the tables again, as before.
- Only one key is partitioned by. A second large table on another key is read by every slice.
- Nothing tells beforehand how much a link will filter. A large table whose keys nearly all occur among the chosen rows is copied whole.
- The query for the commonest terms of a bag, and those by which `REFIT` compares two queries, have no stages.
- Nothing ran on more than three nodes.
