# A view swapped the columns under a table function's alias

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of the latest fixes
- **Reproduction:** none
- **Test:** the script `answers/views-of-stars.sql`

**How it showed.** A view of `SELECT g FROM TABLE(exclude_columns(TABLE(loads), DESCRIPTOR(note))) e (g, t)` gave another column's values once `loads` was rebuilt in another order. So did `e.*` in the second branch of a `UNION`.

**Cause.** [The columns that an alias covers](view-of-a-functions-alias-lost-its-input.md) were taken to keep their places. Those of `exclude_columns` follow its input.

**Fix.** If a function passes nothing on, its alias takes its whole rows, and the view [is stale once they change](view-swapped-the-columns-of-a-rebuilt-table.md). The script fails without the fix.

**Cost.** None.

**Since then** [binding a view once](../binding-views.md) has replaced this fix, with its limits and its cost.
