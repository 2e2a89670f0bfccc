# Dealing every copy of a row by itself

**Problem.** [The feed](feed.md#copies) dealt identical rows to segments in groups, so that only very common rows had to be counted. We had reasoned that a group is small against its segment. That is true of one group, but a source of
categories is nothing but groups: a segment of a quarter of a million rows then holds a few hundred different ones, and the label is part of what makes them differ. The README's flights, eight times over, trained
[a model that was worse than a constant](bugs/copies-of-a-row-were-fed-together.md), and a unique `id` mended it.

Batches may depend only on the seed and on which rows there are. So a copy has no name but its number, and whether a row has a copy in a run's part of the order depends on how many it has, on all nodes together. Some count is unavoidable.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Draw each batch from many segments | A row's copies still arrive together or not at all. A night that reads a thousandth of the table would see a thousandth of its different rows, each many times |
| Smaller groups, counted from a larger sample | The gateway's list grows with the source. And pairs, which no sample finds, already double the variance of a batch's mean |
| Estimate the repeats from a sample, and count only if they matter | Spares a source without repeats its count. But the order then has a threshold, and a second rule beyond it |
| Number all copies in Trino, as a holdout does | It sends every repeated row across the network in each scan, half a table to one node if that is one row, and with many repeats it reads every vector |
| Send all nodes each repeated row's count | The list has no bound, and every node that sees a row spools its copies, so a segment grows up to 400 times |
| **Count the hashes on the nodes, then bring together only the rows that the spool needs** | Chosen |

## How it works

The order has one rule: copy k of a row goes to the segment that a hash of the row and k names. Copy 0 goes where it always went, so a source without repeats keeps its batches.

1. The scan draws as if no row repeated, and keeps every hash in a temporary file, by bucket.
2. Each node fetches some buckets from all the others, and sorts them. If no repeated row has a copy in the window, the draw is the spool. If none repeats at all, the job's later scans keep no hashes.
3. Otherwise the count has shown which rows belong in the window although their first copy does not. If there are any, a second scan gathers them, by a Bloom filter.
4. The gathered rows are brought together in the same way, counted again, and dealt. So the filter's mistakes change nothing, and rows that only share a hash are told apart by their bytes.

Each thread combines like records before it writes them, so one row that is half the table takes little room. A bucket of over 8 MB is split on disk before it is sorted. The census, its Poisson argument and the list of repeated rows are gone.

## What it gained and cost

19a2af73 against this change alone, in turn, on three local nodes that shared 11 cores with other work, at a load of 50 to 70 on 32. Times are of the first spool, in seconds, and the noise is about a third.

| Source | Before | After |
|---|---|---|
| 1.5 million vectors of 256 with an `id`, 4 batches: the first job after a start | 4.0, 3.0, 2.5 | 3.7, 2.5, 1.1 |
| The same, the sixth job | 0.92, 0.90, 0.99 | 1.10, 0.78, 0.61 |
| 21 million different rows of four small columns, 4 batches, the third job | 1.3, 1.3, 1.0 | 2.0, 1.4, 1.7 |
| The README's flights, one epoch | 4.4, 5.1, 3.9 | 3.9, 2.5, 2.5 |
| Their AUC in June, for three seeds | 0.652, 0.654, 0.651 | 0.665, 0.659, 0.662 |
| The flights eight times, 2,440 batches (one run, at a load of 30 to 40) | 5.3 | 7.3 |
| Their AUC and log loss | 0.587 and 0.567 | 0.663 and 0.491 |
| `SamplingTest`'s 4,800 different rows in 2.4 million: log loss without an `id`, where one gives 0.5811 | 0.6102 | 0.5811 |

The vectors, which are shaped like the main job's, gave the same fingerprint before and after, and their cost is lost in the noise. Counting takes about 20 ns of wall time a row here, which shows only where a row is nearly free to scan.
We had expected the flights to get slower. They got faster, because they used to take three scans and now take one.

`UniformBatchesTest` holds eight kinds of source against a true shuffle: the different rows in a batch and in ten, and the variance of four groups' shares over 1, 4 and 20 batches.

## What is left

- Nothing was run on more than four nodes. By arithmetic, 40 TB of rows of 1 kB on 400 nodes are 0.9 GB of hashes for each to write, send and sort, once in a job. Narrower rows cost more in proportion.
- Where a huge source has many different rows that each repeat often, nearly every row has a copy in the window, and all its copies are gathered for the sake of one. Rounds bound the disk that this takes, but they cost up to about eight scans.
  Keeping only a random few of each row's copies would save most of that, if no two rows could share a hash.
- One thread deals all copies of one row, with a hash for each. A row with ten billion copies would take tens of seconds.
- A row still stays in its segment from pass to pass, [so that one spool serves them all](sparse-spool.md#the-order). Each pass is a uniform permutation, but the passes are not independent of each other.
