# Some views of `*` went stale when a column was added

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the fix for R2
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aViewOfDistinctRowsOutlastsANewColumn`, and the script `answers/views.sql`

**How it showed.** Views with `DISTINCT *`, most set operations, `GROUP BY AUTO`, or a number in `GROUP BY` or `ORDER BY` fail as stale.

**Cause.** [The fix](views-of-a-star-broke-on-new-columns.md) picks the stored columns from the view's result, which would give these views other rows.

**Fix.** In such a view, a search finds the stars that lead to the result, through subqueries, joins, `WITH` and set operations. Each is narrowed to the stored columns as it is expanded, before rows are compared or sorted. Nothing stored changes.
A view still fails as stale, and never answers otherwise, if its stored columns do not tell what a star stood for: when another star does not lead to the result, or a later branch has other names and gains a column alone.

**Cost.** None.

**Since then** [one mechanism](views-still-saw-new-columns.md) has replaced this fix, with its limits and its cost.
