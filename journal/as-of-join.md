# The as-of join

Trino plans `NEAREST` as a join with all candidates and a ranking of the pairs. Joining 2.5 million shipments to their lanes' weekly tariffs made 116 million pairs, and a key with a long history [was quadratic](bugs/nearest-join-was-quadratic.md).

## Options

| Option | Why not, or why |
|---|---|
| A union of both sides, and `last_value ... IGNORE NULLS` over it | Written by hand, it took 2.0 s in place of 8.5, which is still five times DuckDB's time. It sorts the left side, which is the large one. A window holds a whole partition in memory and in one thread, so a busy key, or no key, would be worse than before |
| A sorted array of candidates for each key | Not built. A join copies the right side's values for each match, so it stays quadratic |
| Each candidate's interval, in a plain join | Not built. Trino searches a key's rows by one column, and an interval has two, so half of them would still be tested |
| Those intervals, with a search by their rank | Chosen |

A window numbers the candidates of each key in the ranking's own order, and gives each the moment of the one before it. A candidate is the nearest just if it is within the row's limits and that one is not.
Of tied candidates only the first can be, so a model's source takes the rows that `BreakTies` chose before. Both conditions are monotonic in the rank, which `$in_range` tells the join. The plan is right without that hint, and only slow.

The left rows stream, so their number and their keys cost no memory. The window and a partitioned join spill, but the candidates of one key must fit on a node.

## Measured

One node on four cores of an Emerald Rapids Xeon, with a load of about 60 on its 32, so processor time says more than the clock. The shipments of one quarter, of 10 million, meet 335,225 tariffs. The three took turns after a round to warm up, and gave the same answers.

| | Seconds | Processor seconds | Peak memory |
|---|---|---|--:|
| All pairs, on a build from earlier in this release's work | 12.2, 12.9, 9.6 | 15.9, 15.5, 15.1 | 287 MB |
| The search | 1.70, 1.51, 1.37 | 1.41, 1.32, 1.22 | 28 MB |
| DuckDB 1.5.1, from Parquet | 0.68, 0.55, 0.67 | 1.17, 1.18, 1.22 | |

Weft's processor time is that of the query's tasks, and DuckDB's that of its process. The first, cold search took 5.5 s. Joining all 10 million shipments to the one before on their lane took 25 processor seconds and 362 MB, and 24 under a limit of 250 MB.
`weft bench everyday asof` times such a join with even keys and with a busy one. At `--scale 0.3`, on a fresh node beside a running test, it gave 6.6 and 4.6 times DuckDB's 0.18 and 0.16 s. At its full size it gave 1.31 s (1.30 to 1.63) and 1.00 s (0.98 to 1.06), which is 1.7 and 1.3 times DuckDB's.

## Few left rows

Sorting all candidates is a waste where few rows ask. Against 10 million candidates of 6,325 keys, the search took 14 processor seconds for 1,000 rows. All pairs took 0.1 for the 1,000 earliest rows, whose times filter the scan, 17 for 1,000 late ones, and 59 for 5,000.
Our first rule kept Trino's plan only for a hundredth as many rows as keys, and so lost that first case by 20 times on the clock. The rule is now 16 times the root of the keys, or 1,270 rows there. It goes by estimates: a left side that is wrongly taken for small is as slow as before, and a few thousand early rows are slower than before.

## What keeps Trino's plan

- A condition on both sides that is neither an equality nor a bound on the matched value, such as `r.carrier <> l.carrier`. A tolerance, such as `r.t > l.t - INTERVAL '1' HOUR`, is a bound.
- Keys that are floating, arrays or rows, and moments that are arrays or rows.
- A candidate's `TIMESTAMP` against a time with a zone, in a session whose zone changes its clocks. That cast does not keep the order.

## What went wrong

- An inner join without keys becomes nested loops, so it gets a key that is the same in all rows. The first was made from the left row's unique id, on which Trino refuses any condition.
- The benchmark's busy key did not end in five minutes. Its left side has the filter `reading_id % 16 = 0`, which Trino takes to leave one row, so it kept all pairs. An estimate now counts only if the filters compare plain columns.
- The seeded test differed from its oracle once in twelve seeds, and the oracle was wrong: [Trino's search goes astray at NaN](bugs/inequality-join-lost-pairs-beside-nan.md).

## A second test

No answer was wrong.

- Some 1,000 random joins by inequalities and by `NEAREST`, over 18 types with their extreme values, agreed with a naive oracle. So did 81 queries with DuckDB: filters and joins above the join, chains of two, and windows or unions among the candidates.
- On three nodes, 1.5 million rows against 4 million gave DuckDB's answer while spilling 126 MB, beside a paused node, and with a node killed in the query.
- Nine sources with ties, one of them a view, gave the same rows as in the last release. Two that matched a column with NaN did not, since that release lost pairs. Without an `id` such rows may change sides of a holdout.
  The changelog says so. `ChangedResults` does not refuse them, since it would refuse every join by a floating column, with or without NaN.
- Of TPC-H's plans, the 21 that need no view are the same as before. A join by `<` or `>` on doubles with 40 million pairs took 3.4 to 5.4 processor seconds, against 2.9 to 6.6 before, in turns on a busy machine.
- [A few rows against a long history failed for memory](bugs/nearest-of-few-rows-failed-for-memory.md). The search peaked at 111 MB for 2 million candidates, which the mend reckons at 164.

Small left sides can still be slower than in the last release. Against 4 million candidates of 50,000 keys that fit on a node, the search takes 6 to 9 processor seconds. All pairs take 0.4 for 3,600 rows, 0.8 for 16,000, and 0.4 for a few that a computed filter leaves.
We left that threshold: the search loses one sort at most, while pairs with a busy key have no bound. Dropping the candidates of keys that no left row has would cure it, but needs the left side first.
