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

## Six runs on a machine of their own

The machine had 32 cores of a Zen 3 EPYC, without VNNI or bfloat16, and DuckDB 1.5.1 and PyTorch 2.10.0. Each run was five commands at once, `taskset -c SIX_CORES weft bench everyday ROWS`, for `crowd scans`, `lookup command`, `score large`, `wide load` and `unload`.
Each had its own cluster and cores, which its client shared, and 200 s. They shared the disk and the memory's bandwidth.

Odd runs are of 1a0d90f7. Even runs add "Do not charge those who wait for an equal statement to the quota", which should change only the crowd. A figure is the median of three rounds, but for the percentiles. Every answer was right, and no finished row had a refusal.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| 300 equal joins beside training, s | 15.90 | 8.40 | 15.06 | 7.52 | 16.57 | 9.26 |
| Their fastest round | 14.88 | 7.63 | 10.30 | 6.83 | 14.47 | 8.29 |
| Their slowest round | 16.49 | 9.16 | 15.50 | 8.00 | 16.98 | 9.77 |
| One such join alone | 9.12 | 9.65 | 9.43 | 7.46 | 8.93 | 10.38 |
| 60 different scans, s | cut | 9.40 | cut | 8.82 | cut | cut |
| A lookup, ms of processor time | 12.7 | 11.8 | 11.8 | 10.8 | 13.5 | 12.4 |
| Its p50, ms | 9.7 | 8.3 | 7.9 | 7.5 | 9.4 | 9.1 |
| Its p99 | 19.0 | 16.4 | 15.8 | 15.7 | 17.7 | 16.9 |
| Its p50 beside training | 17.8 | 15.4 | 15.6 | 14.0 | 17.5 | 17.6 |
| Its p99 beside training | 33.6 | 31.8 | 31.9 | 25.5 | 35.9 | 34.0 |
| One row's score, ms of processor time | 8.6 | 8.5 | 6.3 | 14.5 | 6.6 | 6.6 |
| Its p50, ms | 6.3 | 6.1 | 4.9 | 5.9 | 4.8 | 5.0 |
| Its p99 | 13.2 | 13.6 | 12.5 | 14.1 | 11.9 | 12.3 |
| Its p50 beside training | 11.8 | 11.6 | 10.6 | 10.5 | 10.6 | 10.9 |
| Its p99 beside training | 26.2 | 23.1 | 22.2 | 22.6 | 24.9 | 22.1 |
| `predict`, a million rows of 100 columns, s | 3.27 | 3.16 | 3.53 | 3.10 | 3.33 | 2.95 |
| PyTorch in float32 | 0.41 | 0.30 | 0.36 | 0.40 | 0.39 | 0.29 |
| `predict`, 42 M parameters, 8,219 rows, s | 1.64 | 1.44 | 1.47 | 1.44 | 1.44 | 1.47 |
| Loading CSV, s | 8.89 | 8.95 | 8.95 | 7.86 | 9.41 | 8.95 |
| DuckDB | 1.28 | 1.18 | 1.37 | 1.25 | 1.15 | 1.11 |
| Unloading Parquet, s | cut | 5.52 | 5.25 | 4.82 | 4.82 | 5.25 |
| DuckDB | cut | 1.38 | 1.27 | 1.27 | 1.41 | 1.29 |
| Unloading CSV, s | cut | 6.96 | 6.79 | 6.36 | 7.08 | 6.42 |
| DuckDB | cut | 1.19 | 1.23 | 1.02 | 1.23 | 1.19 |
| `weft sql -e 'SELECT 1'`, s | 1.22 | 1.21 | 1.22 | 1.11 | 1.26 | 1.18 |
| `weft sql` printing a million rows, s | 12.04 | 10.82 | 12.00 | 11.09 | 11.43 | 11.31 |

- **Not charging those who wait nearly halves the crowd's time,** from 1.6 to 1.9 times one join's to 0.9 to 1.0. Its slowest round beat the fastest without it. The lone join is timed first, on colder nodes, which flatters both ratios.
- **Missed in every run:** the processor time of a lookup and of a score, `predict` over 100 columns, loading, unloading, and `SELECT 1`.
- **"Cut" means that the 200 s ran out,** which was too tight a limit. Where they finished, `crowd scans` took 178 and 193 s, and `unload` 188 to 198 s, since it also loads its eight files back to check them. Run 3 printed both its rows and was cut before it ended.
  So nothing points to a hang of unloading: run 1 was the slowest for the other commands too. But we did not see where it stood.
- **Not measured:** `tpch`, `count` and `start`, for lack of time; and PyTorch for 42 M parameters, since this processor would have to emulate bfloat16.
- A first attempt measured nothing, because `WEFT_TEST_PORTS` needs a thousand ports, and each command had 300.
