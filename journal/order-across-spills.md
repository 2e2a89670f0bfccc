# What the planner assumes across a spill

**The problem.** [A window that spilled lost its input's order](bugs/spilled-window-lost-its-inputs-order.md), on which later steps relied. Trino has spilling off by default, so its planner's notes on order are little tried with it on. We have it on.

## Options for the window

| Option | Verdict |
|---|---|
| Let no order pass through a window while spilling is on | Not built. Every query with two windows would sort again, also those that never spill. Patterns need the same change in a second place |
| **Merge tied rows file by file** | Built. A window that needs no sort writes consecutive runs, so this gives back exactly its input. It is one mend, for windows, patterns and a model's source alike |

## Each operator that can spill

We read what `PropertyDerivations` and `StreamPropertyDerivations` say of each, against its code.

| Operator | The planner assumes | With a spill |
|---|---|---|
| A window or pattern that needs no sort | All of its input's order | Was wrong, and is mended |
| One that sorts | Its input's order up to the keys that are together already, and then its own | Holds. Each such group is spilled and merged by itself |
| A sort | Its own keys | Holds |
| A grouping | That each group comes once | Holds, but for [a NULL that fills its table](bugs/null-that-filled-a-grouping-could-lose-rows.md) |
| An inner or left join | Its left side's constants, and no order | [Was wrong even without a spill](bugs/limit-after-a-correlated-subquery-took-any-rows.md): what is constant within a group passed for constant |
| A right or full join, a semi join, a cross join, `MarkDistinct`, `RowNumber`, `TopN` and a table function | Various orders | They never spill |

A model's source is planned by the same rules, and our optimizers for it only add keys to sorts.

**A wrong guess.** We expected the false constants to split the groups of a `GROUP BY`, and nine statements that aimed at that were right, since an exchange lay in between and erased the notes. It was `ORDER BY ... LIMIT` that showed them, on twelve rows.

## Tried by someone who did not write it

All ran with the thresholds for spilling at zero.

- 1,119 drawn queries, over 40 and over 20,000 rows, gave DuckDB's answers. They had correlated subqueries and `LATERAL`s under sorts, limits, windows and groupings. Another 474 were refused as unsupported.
- 698 drawn row patterns, with `FIRST`, `LAST`, `PREV`, `NEXT`, `CLASSIFIER`, subsets and aggregates in their definitions, gave the matches of a plain search by backtracking.
- Of 27 statements written against the mends, 12 were refused and one was wrong: [a subquery of two columns in a `LATERAL`](bugs/subquery-of-two-columns-in-a-lateral-was-not-null.md), which is mended.
