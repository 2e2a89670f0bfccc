# The feed: a uniform sample that does not show where the rows are

The form of a spooled row, and how passes differ, have since [changed](sparse-spool.md). The groups of copies below proved wrong, and [were replaced](dealing-copies.md).

## The problem

Batch i must be a function of the seed, the snapshot and i, and a uniform draw from tables that are sorted, skewed and
full of copies. A run needs a few percent of the rows, and its clock includes the sampling. Two measurements from before
any code set the limits: a byte sent costs as much as 1,100 floating-point operations, and one cold one-core node took
4 s to gather from 400 others what they had scanned in 0.24 s. So: one scan, and no exchange between all nodes.

## The order

A hash of a row's content deals it to one of a pass's segments, of 16 to 32 MB. A scan keeps the rows of some consecutive
segments and counts those before them, which gives every kept row its exact position. A reader sorts one segment by
content and shuffles it with Fisher and Yates. A source of up to 256 MB is one segment, which serves every pass.

None of the alternatives was built. They were dropped on paper:

| Option | Why not |
|---|---|
| A row's file and position as its identity | The same rows, loaded on another cluster, would train to other bits |
| `ORDER BY hash LIMIT n` in SQL | Every chosen row passes through one node, and a later run must skip all earlier rows |
| Batch i as a fixed range of hashes | Needs no counts, but batches differ in size, or overlap and leave rows out |
| `row_number() OVER (PARTITION BY hash)` to number the copies | Shuffles the whole table to learn, nearly always, that there are none |
| Merging nodes that write finished batches | A second write and a second hop before the first batch. A reader needs only one range from each node for several batches |
| Hashing only the `id` | A repeated or missing id needs a second scheme, and every model's batches would change |

## Copies

Identical rows hash alike, and no node can tell that a row it sees once is on 399 other nodes too. So copies are dealt in
groups, and only rows with more than one group have to be counted. Those are common enough to show in a random sample of
hashes, taken during the same scan. The sample differs from run to run, but it only names suspects, which a second scan
counts exactly. A row that matters is expected 48 times and missed below 6: by the Poisson tail, a chance of 3 in 10^15.
A table without such rows pays for the sample alone.

In `ClusterFeedsTest`, half of 2.2 million rows are one row, and each of 550 batches of 4,000 must hold 1,700 to 2,300 copies of it.

The price is that a group stays within one segment. Beyond about 1 TB we let groups grow rather than the sample, so in a
source of 40 TB a row with hundreds of thousands of copies can fill batches. Checking the sample on the workers instead
of the gateway would lift that.

## Running it in Trino

The scan is a table function with row semantics, which Trino runs in the stage that makes the rows. It feeds a collector
on the node and returns a count; the gateway then asks each node for its findings and checks that count, which exposes a
restart or a repeated task. One file for each node results, where a file for each split would be thousands.

Trino's operator for table functions holds all of a thread's input in memory before it calls the function (seen in its
source). We replace that operator for our own functions. There is no seam for it, so we read its factory's private fields.

Exact sums and tie-breaking are rewrites of the plan, not of the text, because only the plan has the types and the inside
of views. We first meant to refuse `ORDER BY ... LIMIT` unless the order was total. Nothing says that a column is unique,
so that would have refused `ORDER BY id LIMIT 1000`; sorting ties by the other columns accepts it.

## What it costs

Four one-core nodes on a machine busy with other work (load about 38 on 32 cores), a million rows of 256 floats, 250 MB a node:

| | Wall time | CPU, all nodes |
|---|---|---|
| `CREATE MODEL`, the first scan after the load | 7.0 s | 23.1 s |
| The scan and spool of five runs of 4 batches of 8,192 | 3.3, 2.6, 2.3, 2.4, 2.0 s | |
| The last three of those `TRAIN` statements, whole | 3.3, 3.2, 2.8 s | 10.4, 9.2, 8.9 s |
| `SELECT sum(cardinality(signal))`, which only decodes the array | 2.1, 2.3 s | 6.7, 6.2 s |

So sampling costs about what reading the column costs. We had guessed that hashing 1 kB a row would matter. Among a
profile's 17 hottest methods, the feed's own had 2% of the samples, and Trino's decoding of nested Parquet columns about 40%.
That decoder copies each page several times, so after these runs we tried smaller pages on it alone (one core, two runs each):

| Page | 4 MB | 1 MB | 256 kB | 64 kB |
|---|---|---|---|---|
| MB a second of CPU | 266, 247 | 318, 278 | 350, 440 | 384, 432 |

That was not enough: on 25 real one-core machines with 1 GB each, the scan had taken 20 s, 8% of a four-minute run.
Parquet stores two levels for every element, in long runs, and Trino expands them one by one. `ARRAY(REAL)` now has a
decoder of its own that works on the runs and copies the floats in bulk, in pages of 256 kB. The files are unchanged, and
five runs gave the fingerprints that they gave before. On the same four nodes, now at a load of about 140:

| | Wall time | CPU, all nodes |
|---|---|---|
| `SELECT sum(cardinality(signal))` | 1.4, 1.1 s | 4.2, 3.4 s |
| The scan and spool of the five runs | 3.5, 2.1, 1.5, 1.7, 1.7 s | |
| Two more runs, whole | 2.2, 2.0 s | Scanning threads 1.9 s each time; the JIT compiler 2.5 and 2.0 s |

So a gigabyte takes 1.9 s of scanning, and at this size the compiler costs more than the scan.

One more wrong guess: a filter meant to slow a test's scan to a few seconds (7.5 million SHA-512 calls in a lambda) made it take 103 s.

## Drawing rows without reading them

On real one-core machines, 6 GB a worker took 22 to 26 s to sample, for 0.3% of the rows. The profile had no villain: the
disk's reads, CRCs, Snappy, two copies, the hash, and 4 s of garbage collection. Tuning might have halved it, and 100 GB a
worker would still have waited minutes. We had suspected remote reads; the profile showed none.

A row's hash is made of its columns' hashes. So a table now stores the hash of each `ARRAY(REAL)` in a hidden column, and
the draw is the same as before: no model needed a new version of it. Two things make use of that:

- **Small pages with an index.** Vectors are written by our own code, in pages of 16 kB with Parquet's offset index.
  Trino's writer has no seam for a column, so it writes each row group's other columns as a small file within ours.
- **Stubs.** Where a vector goes from a scan to the feed unchanged, the planner passes a stub: the hash, and the page's
  place. Stubs survive filters, joins and unions, and make a join's shuffle small too. The feed fetches the rows it draws.

Sampling the same rows then took 7 to 12 s, with the same fingerprints ([every run](runs-on-real-machines.md#a-source-larger-than-memory)).
About 3 s of that grow with the source. The rest is the run's own: version 0 or loading the weights, and the fetches.

| Option, none built | Why not |
|---|---|
| Drawing by position in the files, which needs no scan at all | The same rows, loaded twice, would train to other bits |
| Keeping spools or counts of unchanged files for the next night | Right only for queries that work row by row, and no help to a first run |
| Making the first spool during `CREATE MODEL` | Moves the work off a benchmark's clock. A nightly job has a new snapshot anyway |
| Reading a drawn row alone, past the store's checksums | A fetch reads 80 kB on average for a row of 1 kB, since the store checks units of 64 kB. So a draw of 2.4% still read the whole table (and took 15 s). But this cost grows with the run and not with the source, and by our estimate it is under 1% of what training on the row costs on `rack` |
| A tiny first spool, and the rest in the background | The work is the same, plus a scan. A second spool delayed a busy job by 11 of the 14.7 s that it took |

Smaller things:

- A timed job knew no speed before its first iteration, and asked for 1/64 of the source, up to 128 GB. It now goes by the plan.
- A large job starts to sample once its nodes are measured, while the gateway plans. The gain was not measured.
- Hashing column by column, and not turning small labels into text, gave less than the profile promised. A scan of the hashes
  took 4.0, 3.0 and 3.0 s before, and 4.4, 3.2 and 3.0 s after on restarted nodes, falling to 2.2 s by the ninth.
- The new writer copies floats in bulk, and we expected loading to gain. It did not: 257 s before, 273 s after.
- Pages of vectors have no dictionary any more. They are compressed with Zstandard if the first of a row group shrinks by a fifth.

Still slow: a table whose width is in many plain columns, or in other kinds of array, is read in full. A scan of up to 256
splits a node is dealt out at its start, so it waits for the slowest node (ending 2 to 4 s after the others, of 10). And a job that
resumed just as all nodes restarted sampled on only two of the four, which took 47 s beside another scan.
