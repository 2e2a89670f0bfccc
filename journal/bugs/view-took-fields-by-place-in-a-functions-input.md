# A view picked other rows for a table function once a row's fields changed places

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Test:** the script `answers/views-of-fields.sql`

**How it showed.** A view over `predict(input => TABLE(SELECT * FROM t WHERE total = (10, 1)))` scored other rows after `t` was built anew with the fields of `total` in another order. So did one with `ORDER BY total LIMIT 1`, and one over `exclude_columns`.

**Cause.** [Rows are built anew by name](view-followed-a-rows-fields-by-place.md) in the list through which a view reads a source. Such an input has no list, so that a model sees new columns, and its own clauses took the rows as they were stored.

**Fix.** Within that query, each mention of such a column is built anew by name. The input stays open, unless a subquery there takes its rows by a star, as in `(SELECT t.*)`. Before the fix, the same statements gave other rows on a cluster.

**Cost.** Such a view is stale once a row that it takes whole loses a field, as other views are.
