# One result for a query that is used twice

**The problem.** Trino plans a `WITH` query or a view anew for each use. TPC-H's query 15 showed that the copies [disagree](bugs/query-used-twice-had-two-results.md) in the last bits of a sum. They also disagree on ties, on a `LIMIT`, on most aggregates, and on anything random.

## The options

| Option | Why or why not |
|---|---|
| Run the statement as `repeatable_results` does | It mends sums and ties, but refuses `random()`, `LIMIT` without an order, `corr`, `array_agg` and `max_by`. Those are ordinary |
| Make each use deterministic: order every aggregate's input, sort under every limit, hash rows for `random()` | An ordered aggregate holds all its rows and cannot spill. Ties must be broken by the same columns in each use, although each is pruned differently. Every construct needs a rule of its own, and a missing rule is a wrong answer |
| Run the query first, into a temporary table | It needs a second statement with the same snapshot, rights, admission and restarts, and a synced write for ten rows |
| Let one use compute, and the others wait for it | Trino starts a join's probe side only once its build side has ended, and cancels the stages under a satisfied `LIMIT`. A use could wait for ever |
| **Let every use compute, and all pass on the rows of the first to finish** | Nobody waits for anybody, the plan stays a tree, and it knows nothing of any construct. It does no more work than before, but the rows meet on one node |
| **Make sums exact, and leave each use by itself** | Enough for the most common case. Each use keeps its own filters and its own distribution |

The first four were ruled out on paper. We use the last where `Steadiness` knows every node of the query, and the one before it for all else. A node that is missing from that list costs time, and never an answer.
Sharing alone would have been less code. But a year's totals that six uses each filter in another way would be computed whole by all six, and gathered.

## What it costs

One dedicated gateway and two workers, on a machine whose load was about twice its cores, so only the processor time means much. TPC-H's `lineitem` at scale 1, as doubles. Medians of the last two thirds of 20 runs, or of 6 for the last row.

| Statement | Way | Right before | Right after | Processor time before | After | Time before | After |
|---|---|--:|--:|--:|--:|--:|--:|
| Query 15 | Exact sums | 11 of 20 | 20 of 20 | 0.83 s | 0.81 s | 0.85 s | 1.49 s |
| The same sums, used once | Untouched | | | 0.50 s | 0.44 s | 0.41 s | 0.43 s |
| The supplier with the largest `corr` | Shared, 10,000 rows | 6 of 20 | 20 of 20 | 1.04 s | 1.01 s | 0.57 s | 0.60 s |
| Each row joined to the one before it by `row_number` | Shared, 6 million rows | | | 26.7 s | 23.2 s | 10.8 s | 8.0 s |

## Details that mattered

- The plan does not say which parts are the same query, so a mend marks each use. A node of our own would not survive the copying that unrolls a recursion, so the mark is a filter that is always true. It holds a secret, or a statement could write one itself.
- Each step of a recursion has its own copy of all steps before it. So a random walk was wrong too, with a single use.
- A view's text is parsed for each use. A `WITH` query inside it is therefore known by its view and its place in the text, and a view by its name.
- A model's source gets no marks. It is repeatable already, and its ties go by the names of its symbols, which a mark would change.
- Nothing is pushed through a shared result. `NarrowSharedResults` gives it the union of the columns and conditions of its uses, so that two lookups stay lookups.
- A cancelled stage's input ends early, and looks complete. Our first form would have let such a use win, and give the others too few rows. We found that by reading the scheduler, and never saw it. Now a stage is noted as cancelled before those below it are.
- A wrong guess: we took the function's catalog for a formality. The first run failed, since the catalog must be a part of the transaction.

## Telling uses apart

The first design knew a use by its definition, its reader, and for a step of a recursion the number of steps beneath it. It lined up columns by the mark's projection. An outside check found that each of those three was wrong:
[a query within a step](bugs/recursion-repeated-its-first-step.md) has one definition and other rows in each step, [two readers](bugs/invoker-view-had-two-results.md) get the same rows, and [unrolling merges columns](bugs/recursion-showed-another-columns-values.md).

| Option | Why or why not |
|---|---|
| Count the steps beneath a `WITH` query too | It mends the one example, and is one more special case |
| Share nothing within a recursion | A random walk would be wrong again |
| A plan node of our own, and mends of Trino's copier and of its renaming of symbols | Two more mends of long methods, for what a filter can carry |
| **A query is its definition and the marked queries that it reads, in turn** | Steps, queries within steps and masked tables all differ by what is beneath them, with no rule for any |

A correlated query also belongs to the nearest query around it that is not correlated. The columns stand in the mark's filter, whose symbols a copy renames but never merges.
A reader changes rows only through masks, so a masked table gets a mark. A table function must therefore refuse a reader, and never give another one other rows.

A wrong guess: the report and we thought that a shared aggregate only had to [keep its cardinality](bugs/second-use-made-a-subquery-unsupported.md). Trino's rules want to see the aggregate itself.

`RandomStatementsTest` compares statements of views, `WITH` queries and recursions with their parts, run one at a time.
It ran for an hour on 70d82ad7, on four nodes of a busy machine. All 5,641 statements, of the seeds from 5,000,001 on, agreed with their parts.
On 377fade0 it fails for 11 of its 40 seeds: ten recursions repeat a step until they pass the depth (O2), and seed 36 shows another column's values (O7).

`RandomLookupsTest` compares lookups of random expressions, errors included, with the short path and sharing on and off. On 377fade0, 13 of its 200 statements differ; those that we read give the message of `fail` as a value (O1).
A first long run, of 3,600 forms on bb4019ec, found [an operand that the short path skipped](bugs/short-path-skipped-an-operand-that-fails.md). With that fix it ran for an hour, and all 42,000 statements of 8,400 forms agreed.
It still missed the nested `TRY` that this fix broke, since it has no `coalesce` of numbers.

## What is left

A shared result must fit on the gateway's disk, once for each use that is still computing, and passes through one thread for each use. To spread it, the uses would have to agree on one winner across nodes. A folder of Parquet files that another program changes
during the statement can still look different to two scans, as it can without `WITH`.
