# Mending Trino

Trino 483 gives wrong answers to some plain SQL, and no newer release was to be had. [The table of cures](../docs/trino.md#mended-faults) says what each fault is. This page says why they are cured in this way.

## Where a cure goes

| Option | Why not, or why |
|---|---|
| Switch rules off by configuration | Few of the faulty rules have a switch, and the faults in casts and in compiled code have none |
| Rewrite the plan before Trino's optimizers | Those make the faulty shapes again: ORs become lists, and NULLs come from folding. It would also miss routines and a model's `TRANSFORM` |
| Ship changed copies of Trino's classes | That is a fork in all but name, and a copy silently undoes whatever the next release mends in that class |
| Wrap single methods as their classes are loaded | Chosen. A cure is a few lines, calls the original for all that it does not change, and holds wherever that method runs |

The price is a second Java agent, and method names that the compiler does not check. A class whose method is missing fails to load, and `MendingAgentTest` checks every one. An engine that is started inside a test's own process has no agent, so the cures are tested on real nodes.
Only the comparisons with subqueries needed an optimizer of our own, since there the plan itself had to differ.

## The comparison with DuckDB

`DifferentialTest` draws tables of a few rows, and queries and writes over them, from a seed. Three seeds run in the suite. By hand, about 33,000 statements with other seeds were compared, on builds that had more and more of the cures.
The aim had been 200,000, but a busy machine managed only 10 to 25 a second. About 6 in 100 drawn statements are not compared, because Trino refuses their correlation or DuckDB refuses them.

They showed eight differences, from four faults of Trino's, which are all mended:
[a simple `CASE` above a scan](bugs/simple-case-failed-above-a-scan.md), [a simple `CASE` of NULL](bugs/simple-case-took-null-for-zero.md),
[a computed item of a list](bugs/computed-item-of-a-list-overwrote-the-value.md) and [a full join with a single row](bugs/full-join-lost-a-single-unmatched-row.md).
The last came after about 32,000 statements, so there are very likely more. The generator has no NaN, dates, times or arrays, because DuckDB gives some of those another meaning. Reading the rules around the known faults found four more faults, mostly among those values.
