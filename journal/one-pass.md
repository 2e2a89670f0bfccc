# One pass

## The problem

A job with a holdout read its source for the batches, again for the held-out rows, once more to find repeated rows, and under a condition a fourth time, to count the rows that it left out.
If any row repeated, each of those scans was made twice, since Trino numbered the copies in a query of its own. The batches counted the same copies in another way, on the nodes.
A table of 8 million rows of which 1% came twice was read 12.7 times.

The obstacle is that a copy's side, its rank among the held-out rows and its segment all follow from its number among the copies, and no node knows that while it reads.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep all copies of a row on one side | Rows of stored models would change sides, and a source of ten different rows would lose whole categories |
| Count first, and then scan | Two scans always, also for the usual source, in which nothing repeats |
| Gather repeated rows as they are stored for scoring, and feed them back to the scan with their numbers | One way for everything. But such a row has the text of each number, so it is about four times its example, and a source that is all repeats would be encoded row by row. It is used for held-out rows only |
| Trust the count of a hash for the sides | Vectors of small whole numbers often share a hash, so different rows would be numbered together, and some would change sides |
| **Take every row for a first copy, keep its hash with its lot, and correct afterwards** | Chosen |

## How it works

A row's *lot* is its class, its weight and what decides its side. It is usually one byte, and goes with the hash. `DrawRules` turns a lot and a number into a side and a segment, for the scan, the count and the dealer alike.

1. The scan counts, spools and samples as if nothing repeated. A holdout's condition is one more column of the query.
2. The hashes are counted by bucket. That corrects the counts, and finds the *strays*: rows of which a copy is needed that the scan passed over, as an example or for the sample.
3. Only if there are strays does a second scan gather them. It does only that half of the work again which has any.

A row with copies on both sides is always a stray, even if none of them is in the window. Its copies are then counted again by a digest of their values, and the difference corrects the counts. So rows that only share a hash keep their sides, and a position in the order is the same for every window.
We had first meant to do that only for sources with vectors. But among 10¹¹ rows, 270 pairs share a hash by chance, and each would have moved the batches by a row, depending on the window.

Some figures cannot be corrected from a hash: drift, the counts of keys, the best constant's loss and the limit on [portions](weights.md#portions). They now take all rows that no id or condition holds out, as fitting does.

The scans of `holdout_rows = 0` and the count for `FOR n EPOCHS` are the same pass without a window. The function that numbered copies in Trino, its exceptions in the planner, the map of repeated hashes and two collectors are gone.

## What it gained

533084a8 against this change, on two nodes of one thread each, on a busy AMD Zen 5. The table has 8 million rows of five columns in 246 MB, and a job makes five iterations.
The bytes are all that the nodes read, from files, scratch and sockets, over those of the table. Each figure is of one run, and the machine was busier for the new ones. The old build's job also scanned once for its check for a constant, if it had no holdout.

| Holdout | Queries | Bytes | Processor seconds |
|---|--:|--:|--:|
| None | 2, now 1 | 2.8, now 1.9 | 7.5, now 6.7 |
| A share, without an `id` | 3, now 1 | 4.4, now **1.9** | 15.4, now 12.3 |
| The same, and 1% of the rows come twice | 10, now 2 | 12.7, now 3.0 | 72.1, now 22.1 |
| By time | 4, now 1 | 2.1, now 1.9 | 8.5, now 13.9 |
| By time, with an `id` | 4, now 1 | 2.2, now 2.0 | 9.4, now 10.6 |
| A share, `FOR n EPOCHS` | 4, now 2 | 5.4, now 3.5 | 13.9, now 13.8 |

The fingerprints and the held-out losses were the same to the bit in every case. A holdout now adds nothing to what a job reads.
What is left above 1 is the spool, and about 20 bytes for each row: its hash is read from scratch, and from a socket. So rows as narrow as these miss the target of 1.3 for a holdout by time.

## What is left

- The hash still has 64 bits. With 10¹¹ rows and no `id`, chance pairs will cause a second scan on about half of the nights. More bits would add 40% to the hashes of every source, and would not help the vectors whose own hashes are equal.
- `FOR n EPOCHS` counted the rows by a scan of its own, [until later](what-a-source-costs.md#epochs).
- With `holdout_rows = 0`, a source that has copies on both sides is scored twice in each check.
