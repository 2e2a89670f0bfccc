# Outer rows with the same key share a correlated subquery's `random()`

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Found by:** a review of [Trino's later fixes](../upstream-fixes.md#a-second-reading)
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aCorrelatedSubqueryDrawsForEachOuterRow`

**How it showed.** For 200 outer rows with two keys, `(SELECT max(random()) FROM s WHERE s.k = o.k)` gives 2 values. DuckDB gives 200.

**Cause.** Trino turns the subquery into a join, and its projections stay below that. So it draws once for each of its own rows.

**What was tried.** Nothing was built. To draw for each pair, every such projection must move above the join. To refuse would break the subqueries whose outer keys are unique, which are right.

**Until it is fixed.** Write a join, and draw above it.
