# A job with a holdout could fail for memory once a large source of vectors had repeated rows

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none; it came with [the numbering of copies](holdout-took-all-copies-of-a-row.md), and was in no release
- **Test:** `SamplingTest.aShortRunDoesNotScanTheVectors`, `feed/repeated-rows.sql`

**How it showed.** A model on 200,000 vectors of 784 numbers trained in 11 s on three nodes of 1536M. After 200 copies of one row were inserted, its next job failed for memory. Before copies were numbered, such a job needed no such memory.

**Cause.** The numbering grouped the whole source by all its columns, vectors included.

**Fix.** A job first finds the hashes that come twice, which reads no stored vector. All other rows are handed over where they are read, as without a holdout. The rest pass a counter, whose key is the row's hash and a SHA-256 digest of its values.
So rows that only share a hash are counted apart, no row stands in for another, and nothing but keys is held. Both steps are cut into ranges of hashes that fit in memory. [The design page](../../training/README.md#held-out-rows) has more.
On the same nodes that job now took 9 s. With every row twice, which is 1.25 GB of vectors, it took 76 s on an overloaded machine. The tests look at what is read and at the ranges, and not at real memory. The first fails if the numbering scans all vectors; the others were not run without the fix.
A first try found the hashes with a `GROUP BY`, and trusted it to spill. On those nodes it ran out of memory at 30 million different rows. The ranges took four scans for 20 million, and none failed.

**Cost.** A job with a holdout scans its source for hashes, and sends them between the nodes. That takes one scan for up to a million different rows for each gigabyte of the nodes' memory, and more beyond; with an `id` only the held-out rows count.
If any row repeats, each of the job's scans reads the source at least twice, though few of its vectors. Rows that repeat are digested and sent one by one, which is slower than grouping them was where they are narrow.

**Second look.** Run on rows with NULL, NaN, -0, maps in two orders and instants in two zones, computed and stored in two orders, with and without an `id`: the weights and losses agreed, on two nodes and on four. So they did for 400,000 rows when a node was killed during the numbering. Nine million rows, one of them a million times, were searched in two ranges and numbered in two parts, and their loss was what SQL computes. The two new functions refuse a caller without a running scan's random id, and return only what is made of the caller's own rows. A source with repeated rows and a column named `$hash` or `$copy` fails with an error that names the column.
