# Stopping early

## The problem

On 40 million readings of 625 MB, `LIMIT 10` read half the table. The newest 100 read all of it, and so did a filter that matched nothing. After scattered deletions `max` read its column in every file.
A lookup of a key that does not order the rows read everything too. At 40 TB each of these takes 500 s of every disk.

## Reading a filter's columns first

Trino decodes a column only where a filter lets rows through, but it fetches neighbouring chunks in reads of 8 MB, so that saved no byte.

| Option | Why not |
|---|---|
| Reads of at most 256 kB | A full scan would pay a seek or a round trip for each |
| Long reads only for scans without a filter | The connector does not see every filter, and many filters pass a row in every row group |
| **Reads that grow while four of five bytes get used** | `ChunkReads`. It needs no word from the plan, and follows matches that come in bursts |

Wrong guess: that this was all. `partkey = 77 AND suppkey = 79` matches nothing, and still read 138 of 210 MB, because `KeySearch` loaded every column of a page in which it found its own key. It now leaves them unread; that was not measured again.

## LIMIT, ORDER BY, min and max

Only the last was built.

| Option | Why not |
|---|---|
| Start one split, then more as time passes | It slows every selective query, and what is read depends on the machine's speed |
| Count rows in the manifests until a bound has enough beyond it | No filters, and no row groups |
| Send the n-th value from the running sorts back to the scans | A new channel between nodes, and 400 nodes have each read several row groups before it says anything |
| **The gateway looks first, while it plans** | `FirstRowSearch` reads the key and the filter's columns, in the order of the bounds of files and then of row groups |

The n-th best key that it has seen becomes one more range in the scan's predicate, so the usual skipping does the rest, and the plan is otherwise the same. That needs only n live rows that match. So NULL and NaN are simply passed over,
cut bounds of texts can only misorder the visits, and the search may stop at any time: after 12 MB of work, or 4 MB after it has enough rows. Without an order, the scan ends at the row group where the rows were enough.
A minimum or a maximum is the same with n = 1, among the files for which the manifests cannot answer. A file whose bounds fall short of the value found counts as answered, whatever has been deleted from it.

Row groups used to be skipped by times only of precision 3 or 6 without a zone. All of up to six digits, or three with a zone, now are.

What it does not do:

- If the matches are too rare for the search, or the key is in no order, the plain plan runs, after up to 12 MB read in vain. `EXPLAIN` searches too, and no statistic counts those bytes.
- Ties with the n-th key are all read. A `DOUBLE` skips files but no row groups, whose bounds leave NaN out.
- `LIMIT 10` reads one row group, which in a wide table has up to 16 MB.
- `count` beside `max` reads the column in whole files, though only in those that may hold the extreme.

## Bloom filters

They are Parquet's own, of at most 128 kB for a row group. Trino's defaults would hold 2 MB for each until the file ends, without counting it. Two traps: Trino's writer gives none to a `VARCHAR(n)`, so it is told that the text has no limit.
And its reader hashes a key by the table's type, so we expected it to miss the rows of older files once `INTEGER` has become `BIGINT`, and their filters are not asked. With that guard taken out, the cluster's test still found the rows, and we do not know why. But `BloomFilterFilesTest` then finds 1 key of 100, so the guard is needed.
A lookup still reads a byte for each row of the table, so at 40 TB it is no match for buckets.

## Manifests

A decoded column took 160 bytes for each file. An entry now keeps its stored bytes, 47 for a number with its offset, and decodes a column when it is asked. By that arithmetic a cache of 2.4 GB holds 61 TB of a table of 100 columns, in place of 19.
It was not timed. Keeping each column deflated might hold three times more again, but needs a new format.

## What the tests do not show

Four faults were planted. The unit tests caught reads that never shrink, and a wrong weight of manifests. `BloomFiltersTest` passed without the guard above, and its count of rows read proves a filter's use only for the `UUID`, since `KeySearch` drops the other keys' rows before they are counted.
`StoppingEarlyTest` passed with a search that took deleted rows for live ones, probably because it deletes less than a row group at each end.

## A second reader

`BloomFilterFilesTest` and a case that deletes more than a row group at each end now catch the two faults that survived.

No answer was wrong in 378 random and 94 chosen queries of 24 columns, each compared with the same query under `IF(random() < 2, condition)`, which no bound can use. Three in four of the random ones read fewer rows than that.
The columns had NaN, both zeros, NULLs, long texts, `CHAR` below a space, and times on both sides of 1970 in four zones. The tables were the release's, new ones with Bloom filters, widened ones with deleted rows, and a restored one.
Views, old versions and prepared statements between writes were right too, and so were 273 queries while one worker of three was paused and another killed.

One fault was found. The search counted bytes and rows, but not what its condition costs, which runs on one thread of the gateway before the query is admitted. With a `levenshtein_distance` of long texts, a test of `EXPLAIN` took 53 s to pass 100,000 rows.
The search now ends once the condition has taken two seconds. That is by the clock, so a loaded gateway gives up sooner, which changes no answer.

A third reader tried that limit. Three searches that it cut short gave the answers that arithmetic gives. But the clock was read only between pages, which grow to 8,192 rows, so a condition that is cheap at first and then takes 4 ms a row held `EXPLAIN` for 37 s.
It is now read every 128 rows. The limit is still for each scan: a `UNION ALL` of four such scans took 12 s to plan.

## Measured

Two nodes of 5 GB and four threads, the old code and the new, took turns on an Emerald Rapids Xeon that others kept at a load of 70 to 170. So the bytes are sound, the processor seconds rough, and the clock nearly useless.
Bytes are all that the node's process read, the search included. Each figure is the median of three or four runs after one to warm up, and the new node had been up for less long. Each node wrote its own tables, whose row groups mix several stretches of time.

| | Change | MB before | After | Processor s before | After | Clock, range before | After |
|---|---|--:|--:|--:|--:|---|---|
| A filter that matches nothing | Chunks | 627 | 75 | 1.9 | 2.0 | 1.4 to 1.9 | 1.1 to 1.5 |
| `LIMIT 10` | Search | 135 to 316 | 4.4 | 0.5 | 0.5 | 0.33 to 0.66 | 0.27 to 0.79 |
| The newest 100 | Search | 633 | 5.9 | 6.7 | 0.6 | 2.9 to 4.0 | 0.19 to 0.30 |
| The same with `shock_g > 2.9` | Search | 627 | 4.0 | 4.7 | 0.4 | 1.45 to 1.53 | 0.16 |
| `max`, with 1,300 rows deleted | Search | 226 | 2.0 | 2.2 | 0.4 | 1.4 to 2.3 | 0.25 to 0.33 |
| `count`, `min` and `max` of that | Search | 237 | 102 | 2.6 | 1.2 | 4.1 to 6.7 | 1.4 to 3.5 |
| The ten dearest of 6 million line items, which are in no such order | Search, **a cost** | 59 | 63 | 1.0 | 1.25 | 0.34 to 0.44 | 0.42 to 0.56 |
| One order's line items | Chunks | 181 | 35 | 0.75 | 0.45 | 0.57 to 1.0 | 0.36 to 0.66 |
| One of 6 million tracking numbers, whose column has 200 MB | Bloom filter | 253 | 30 | 0.9 | 0.3 | 0.83 to 1.0 | 0.27 to 0.42 |
| TPC-H's query 6 at scale 1 | Chunks | 65 | 66 | 0.83 | 0.92 | 0.65 to 0.97 | 0.64 to 0.97 |
| Most of query 1 | Chunks | 68 | 71 | 1.3 | 1.2 | 0.78 to 1.4 | 1.05 to 1.2 |

The filters took 2.6% more space. `weft bench everyday few` asks four of these questions.

**Gzip.** Fetching 300,000 line items without parsing them took 6.1 to 7.1 s and 4.2 to 4.8 processor seconds with it, and 1.6 to 2.3 s and 1.8 to 2.0 without. The result grew from 11.6 to 43 MB, so gzip pays on a link of under about 50 Mbit/s.

**The shell** printed a million line items in 12.8 s with the optimizing compiler, and in 19.5 to 27.3 s without, in one run and three. What that costs a short statement was not measured.
