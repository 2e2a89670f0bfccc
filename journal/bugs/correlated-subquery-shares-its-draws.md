# Outer rows with the same key shared a correlated subquery's `random()`

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a review of [Trino's later fixes](../upstream-fixes.md#a-second-reading)
- **Reproduction:** none
- **Test:** the script `answers/subquery-draws.sql`, and `UnusualStatementsTest.aCorrelatedSubqueryDrawsForEachOuterRow`

**How it showed.** For 200 outer rows with two keys, `(SELECT max(random()) FROM s WHERE s.k = o.k)` gave 2 values. DuckDB gives 200. So it was with `EXISTS`, `IN`, `LATERAL` and `ORDER BY random() LIMIT 1`.

**Cause.** Trino turns the subquery into a join, and its projections, filters and limits stay below that. So it drew once for each of its own rows.

**Fix.** `DrawForEachOuterRow` numbers the outer rows, leaves the part that draws nothing to Trino's join, and plans the rest above it, for each number. A pair that a filter or a limit would drop is only marked, so an
empty subquery still gives its count of 0 or its NULL. A draw below a join, a set operation or grouping sets would need the outer rows twice, and is refused with the way to rewrite it.
A `WITH` query, a view or a subquery that refers to no outer row keeps its one result.

**What was not done.** Mending Trino's decorrelator would have been too late: by then, pruning has removed a reference to the outer row that nothing reads, and `IN` has a decorrelator of its own.

**Cost.** Such a subquery works on all pairs of an outer row and its partners, where it worked on each key once. Others are planned as before.
