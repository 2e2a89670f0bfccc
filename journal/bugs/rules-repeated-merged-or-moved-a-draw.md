# `random()` was drawn too often or too seldom

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside test of 45dc9e81
- **Reproduction:** D206
- **Test:** the script `answers/chance`, and `IcebergFiltersTest.twoDistinctCountsSeeOneSample`

**How it showed.** Filters with `year(...) IN`, `CASE` or `NULLIF` dropped a quarter of the rows that had to pass. An `OR` of two draws became one, two samples became one, and two distinct counts saw two. A join drew once for each row of one side, or once for each row of a later join.

**Cause.** Trino's rules copy, merge and move expressions, and several do not ask whether those are deterministic. Our own compiling of a simple `CASE` copied them too.

**Fix.** `DrawMends`, and a test in the mends that already wrapped such a rule. [The options](../upstream-fixes.md#draws) are in the journal.

**Cost.** A join whose only equality has a draw compares all pairs. To draw once for each row, draw in a subquery.
