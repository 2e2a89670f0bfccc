# Some views of `*` go stale when a column is added

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of the fix for R2
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aViewOfDistinctRowsOutlastsANewColumn`

**How it showed.** Views with `DISTINCT *`, most set operations, `GROUP BY AUTO`, or a number in `GROUP BY` or `ORDER BY` fail as stale.

**Cause.** [The fix](views-of-a-star-broke-on-new-columns.md) picks the stored columns from the view's result, which would give these views other rows.

**Until it is fixed.** Replace the view.
