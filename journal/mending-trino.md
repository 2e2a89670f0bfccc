# Mending Trino

Trino 483 gives wrong answers to some plain SQL, and no newer release was to be had. [The table of cures](../sql/trino/README.md#mended-faults) says what each fault is. This page says why they are cured in this way.

## Where a cure goes

| Option | Why not, or why |
|---|---|
| Switch rules off by configuration | Few of the faulty rules have a switch, and the faults in casts and in compiled code have none |
| Rewrite the plan before Trino's optimizers | Those make the faulty shapes again: ORs become lists, and NULLs come from folding. It would also miss routines and a model's `TRANSFORM` |
| Ship changed copies of Trino's classes | That is a fork in all but name, and a copy silently undoes whatever the next release mends in that class |
| Wrap single methods as their classes are loaded | Chosen. A cure is a few lines, calls the original for all that it does not change, and holds wherever that method runs |

The price is a second Java agent, and method names that the compiler does not check. A class whose method is missing fails to load, and `MendingAgentTest` checks every one. An engine that is started inside a test's own process has no agent, so the cures are tested on real nodes.
Only the comparisons with subqueries and the ranges of windows needed optimizers of our own, since there the plan itself had to differ.

## The comparison with DuckDB

`DifferentialTest` draws tables of a few rows, and queries and writes over them, from a seed. Three seeds run in the suite. By hand, about 33,000 statements with other seeds were compared, on builds that had more and more of the cures.
The aim was 200,000, and a busy machine managed only 10 to 25 a second at first. About 6 in 100 drawn statements are not compared, because Trino refuses their correlation or DuckDB refuses them.

They showed eight differences, from four faults of Trino's, which are all mended:
[a simple `CASE` above a scan](bugs/simple-case-failed-above-a-scan.md), [a simple `CASE` of NULL](bugs/simple-case-took-null-for-zero.md),
[a computed item of a list](bugs/computed-item-of-a-list-overwrote-the-value.md) and [a full join with a single row](bugs/full-join-lost-a-single-unmatched-row.md).
The last came after about 32,000 statements.

The generator then gained NaN, the infinities, -0, dates, timestamps, arrays with NULLs, lambdas, `UNNEST` and frames by `RANGE` and `GROUPS`. Where DuckDB gives a comparison another meaning, it is given the standard's definition as a macro.
These runs followed, each on one node. Planning takes most of the time, and five shared cores managed 15 to 50 statements a second.

| First seed | Seeds | Compared | Generator | Differences |
|---|---|---|---|---|
| 1000000 | 54 | 5,049 | The first | None |
| 2000000 | 36 | 3,378 | Wider | None. DuckDB failed inside on three more seeds |
| 2100000 | 43 | 4,056 | Wider | [A dropped equality](bugs/equality-was-dropped-when-its-sides-became-the-same.md) |
| 2200000 | 529 | 49,621 | Wider | None |
| 2300000 | 1,005 | 94,200 | With those frames too, on a build with the cures that those runs had led to | Three, none of them Weft's fault |
| 2400000 | 40 | 3,770 | The same | None |
| 2500000 | 80 | 7,483 | The same, with most cures of [the second search](#a-second-search) | None |
| 2600000 | 125 | 11,751 | The same, with all of them | One, not Weft's fault |

With the first 33,000, that makes about 212,000 statements.

With the seeds 2300179, 2300275 and 2600120, DuckDB gives NULL for a constant beside an unused aggregate in a `LEFT JOIN LATERAL` that finds no rows. An aggregation without keys always has one row, so Weft's answer is right.
With 2300988 the values are the same, but DuckDB gives a column of bigints as text.

Random statements now find little, and aimed ones found more: reading the rules around each fault, and trying the ends of each type, found several more faults that no seed had met. The generator has no times of day and no zones, and cannot tell equal values apart, so look there first.
A reading of the rules that the generator does not reach bore that out. Within an hour it found wrong answers in [limits with ties](bugs/limit-took-any-rows-of-a-limit-with-ties.md), [totals](bugs/limit-dropped-the-total-of-no-rows.md), [right joins with a `LATERAL`](bugs/right-join-repeated-the-rows-of-a-lateral.md),
[rows of sums](bugs/row-of-sums-tested-its-conditions-once.md) and [distinct counts over attached tables](bugs/two-distinct-counts-lost-the-group-of-null.md). About fifty of Trino's rules were read then.

## A second search

About a hundred rules were read, some perhaps again: those for expressions, aggregates, windows, row patterns, `UNNEST` and limits, with the pushing of predicates and their turning into ranges. So were the comparison of syntax trees, and our connector's pruning.
Not read were the rules that place exchanges, reorder joins, prune columns or push work into attached catalogs, the operators, and most functions.

| Tried | Against | Found |
|---|---|---|
| About 3,400 filters and joins over 22 types with extreme values, on partitioned and bucketed tables | The same conditions as columns | Nothing |
| Deletes and updates in later row groups, and after columns were dropped, added and renamed | Sums and counts | Nothing |
| 500 random row patterns | A matcher that backtracks | Nothing |
| 27 aggregates over moving frames | The same as groups | Nothing, but that a variance of 1e300 overflows in two ways |
| 23 operations on about 20,000 pairs of decimals | Exact fractions | [A quotient that wrapped round](bugs/large-quotient-became-another-number.md), and [needless failures](bugs/wide-decimals-failed-although-the-result-fits.md) |
| About 70 operations on times | The same at other precisions | [Months in UTC](bugs/precise-timestamps-counted-months-in-utc.md) |

Reading and aiming found more again, above all [subqueries that were taken for one](bugs/different-subqueries-were-taken-for-one.md), and two more faults of limits with ties. Each search so far has found wrong answers, so more are likely.

## Knowing what to read again

The agent notices a method that is gone, but not one whose body has changed. So each mend has a hash of the method that it wraps. A hash of the class file would change with any other method, and one of the method's bytes with the
constant pool. We hash its instructions as ASM prints them, with its lambdas, and without line numbers. The hashes lie in one file for each module, since one in each annotation would have to be pasted by hand.
The table of mends was kept by hand, and a test saw only that each name was in it. Its texts now stand on the mends, and the table is made from them.
