# The short path

## The problem

A lookup, or the score of one row, cost 40 ms of processor time. The profile was flat: planning 21%, the HTTP threads 17%, Parquet 14%, and the rest stages, tasks and exchanges. A client made six requests for one row.
No tuning could close that, so a lookup had to stop being a query. [The design page](../training/README.md#shortcuts) says how it works now.

## Keeping a plan

Trino has no plans with parameters. It puts their values into the text, folds them, and compiles a new class for each.

| Option | Why it was or was not chosen |
|---|---|
| Recognise lookups in the syntax, and evaluate them ourselves | That is a second SQL, with its own coercions and its own bugs |
| Keep the optimized plan, and swap its constants | The optimizer has used their values, as in `k = 300` for a `tinyint`, which becomes no scan at all |
| Analyse the real literals, and translate them to symbols | The analysis compares values too: the second `a + 1` of a select list becomes the first |
| **Write each literal as `CAST(fail(...) AS its type)`, and keep the plan before optimization** | Chosen. Whatever wants the value fails, and the statement is then an ordinary query. Only the numbers of columns, as in `ORDER BY 1`, would change their meaning silently, and those are never slots |

Without optimizers a plan is cheap enough to make again for each new length of a string, and after each write. No expression moves, so the barriers of views are not needed either.
Trino's drivers need a task, so the steps are ours, but their expressions, their comparisons, the keys that they find in a condition and their JSON are Trino's. Errors are always an ordinary query's.

## Measured

Three gateways of two cores and 3 GB, on a shared Zen 5 EPYC at a load of 60 to 100. That machine was far from quiet: `GET /v1/info` alone cost 1.0 ms, and the three idle nodes used 240 ms a second, which adds about 2 ms to each statement of a lone client.
The figures are the processor time of all nodes, and single runs. Lookups are of all nine columns of 4.5 million orders, each for a new key.

| Step | Score of one row | Lookup |
|---|--:|--:|
| An ordinary query, one client, after 2,000 | 59 ms | |
| A kept plan; buckets of 1.3 MB | 13 to 14 ms | 24 to 31 ms |
| Pages of 2,048 values; buckets of 2.7 MB, after only 300 | | 32 ms |
| An index of keys and pages; literals without the analyzer | 15 ms | 20 ms |
| The same after 20,000 statements | 8.6 ms | 12 ms |
| The same with eight clients | 6.5 ms | 9.1 ms |
| Past JAX-RS, after 6,000, at a gateway that does not lead. In brackets without that, in turn | 13.7 (18.4), 11.3 (16.2) ms | 18 ms |
| The same with eight clients, and the JVM's usual thresholds for compiling | 4.7 to 5.5 ms | 7.4 ms |

**The target of 4 ms was not reached on this machine.** Beside training, one client had a median of 16 and 23 ms, and a p99 of 56 and 65 ms.

Shares of the gateway's samples were steadier than times. The scan had 48% at first, 38% with short pages and buckets twice as large, and 26% with the index. Literals had 7% of a score, and then under 2%.

## Wrong guesses

- That short pages would be enough. Trino skips a page without unpacking it, but still reads it and parses its header, and the key's own column is unpacked whole.
- That a kept plan would leave little. It left the web framework and the making of two sessions, which were 45% of the samples.
- That some one thing would then stand out. What is left is flat: Jetty, the catalog's read index over three nodes, the record for the list of queries (6%), the audit line, and hops between threads.
  All of it runs once for each statement, so on a node of two cores it stays in profiled code for the first 40,000. The usual thresholds gained about a quarter with eight clients and nothing with one, and were not taken, since [they cost memory](bugs/resident-memory-creeps-through-a-night.md).

## What trying it found

About 3,000 random lookups over 19 types were compared with ordinary queries. `id = 1 AND n IS DISTINCT FROM BIGINT '1'` found no rows if `n` was an `INTEGER`, and neither did `n <> DOUBLE 'NaN'`.
Trino's `DomainTranslator` takes a cast off a column wrongly in those cases. A query's optimizer removes such casts first, but a kept plan is not optimized. `ExpressionMends.rangeOfWidenedColumn` mends the translator, for both paths.

No answer of either shortcut was stale after changes to tables, views, models, tags, roles or passwords, nor in 1,300 reads while gateways were paused in turn.
