# The speed of ordinary queries

**The problem.** Warm TPC-H at scale 3 took 7.5 times DuckDB's time on the same cores. A quarter of a profile's samples were in [the checkpoints of hot loops](stopping-queries.md#what-it-costs), which were meant to be off.

These are seconds of processor time for all 22 queries, on three nodes of two cores of a Zen 5 EPYC whose load was about 80. Each is a single run, and queries that no change touched differed by up to 20% between runs. DuckDB took 28 s on the same files, and every answer was compared with its own.

| | First pass | Second | Third | Query 9, third pass | Query 21 |
|---|--:|--:|--:|--:|--:|
| cd8e06de | 358 | 222 | | | |
| Without false alarms | 332 | 139 | 119 | 13.4 | 17.5 |
| And with the changes to joins | 321 | 141 | 121 | 11.5 | 13.4 |

Then the first and the last ran in turn on a Zen 3 EPYC, with `weft bench everyday tpch --scale 2 --rounds 1`, which times the second pass after a start. Its host took processors away in the first two pairs, and more from the new build.

| Seconds of wall time, and over DuckDB 1.5.6's | First pair | Second | Third |
|---|--:|--:|--:|
| cd8e06de | 30.1, 4.4 | 42.5, 6.1 | 28.6, 8.4 |
| New | 35.5, 5.9 | 32.6, 5.6 | 17.5, 5.5 |

**So the aim of 3.5 is not shown.** The old nodes switched the checkpoints on twelve times. The new ones did so once, in the run that also made the tables, and we did not keep the reason.

## False alarms

The alarm went by what any collection left, which is mostly old garbage. And a planning counted as stuck after a second of wall time.

| Option | Verdict |
|---|---|
| Only what a full collection leaves | Not enough. G1 makes none until it is too late |
| What the running turns have allocated | Not built. An ordinary scan makes garbage as fast as a hostile query fills the heap |
| **What a full collection leaves, or what threads have allocated without a look at the heap** | Built, as `BlindAllocation`. Arrays of any length over 64 now look now and then, so ordinary work is never blind for long |

The serial collector could go from 70% to full between two collections. So when it leaves over 60%, we collect its old space at once, a little before it would have, and so learn what is live. A planning is now stuck after four seconds of processor time, or one if its query has ended.
Live objects that take over 60% of the heap still switch the checkpoints on, whoever holds them, and so does a turn that computes for three seconds without making an array.

## Joins

Three changes came from reading the plans. They were not timed apart.

- **Keys came too late.** A split got its filter when it began, which is before the join has its keys. Query 9's scan passed on 7.1 million rows, and now the 0.98 million that match. Lists of whole numbers now become bits, and are not compiled.
- **`LIKE` had no estimate,** so query 9 was joined as written, and sent all orders to every node. A filter that is one `LIKE` is now taken to keep a fifth.
- **Query 21 grouped 18 million rows into 18 million groups** before a join that kept 0.9 million, for 3 s of its operators' 10. Turning that rule off would harm the joins of facts with small tables, so it is only skipped where the groups outnumber the join's rows.

## What is left

The profile is flat. In the third pass the compiler still takes 12 to 14%, Snappy 9%, planning 2%, and the switched-off checkpoints under 2%. Snappy was already native, and the code cache was a fifth full, so both those guesses were wrong.
Not tried: other thresholds for the compiler, another codec, and filters for joins with over 100,000 keys, which Trino reduces to a range after it has sorted them.

## On a quieter machine

`weft bench everyday` ran once on 35b31995, on six Zen 5 cores of its own, while other cores were busy. Every answer was right. Its time ran out during the row for unloading, so that and the other rows are missing.

| Work | Result | Target |
|---|---|---|
| TPC-H at scale 3 | 18.7 s (16.4 to 20.1), or 5.0 times DuckDB | 3.5: missed |
| A lookup; the score of one row | 13.0 and 5.8 ms of processor time | 4 ms: missed |
| Their p99 beside training | 29 and 21 ms | 50 ms: met |
| Loading CSV | 7.9 s (6.5 to 8.5), or 7.3 times DuckDB | 4: missed |
| `weft local start` | 20 s | 15 s: missed |
