# A `UNION ALL` of a table and a query that is used twice failed

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of plain SQL
- **Reproduction:** none
- **Test:** `answers/unions.sql`

**How it showed.** If that query had a `LIMIT` or `random()`, a write or a join of the union failed with "Cannot overwrite partitioning with SINGLE", or "System distribution does not support source splits".

**Cause.** Trino does not note that a table function over one set, such as a shared result, runs on one node. So `AddExchanges` left it in one stage with a scan.

**Fix.** The branches of such a union get stages of their own. A union of shared results alone, as in a recursion, keeps its one stage.

**Cost.** None.
