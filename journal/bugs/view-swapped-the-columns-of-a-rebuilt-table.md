# A view swapped the columns of a table that was rebuilt in another order

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of accounts and clients
- **Reproduction:** none
- **Test:** the script `answers/views-of-stars.sql`

**How it showed.** `SELECT * FROM a UNION ALL SELECT * FROM b` gave one column's values under another's name, once `b` had its columns in another order.

**Cause.** Only the names in a view's result were checked, and those come from the first branch.

**Fix.** `WholeRows` finds the sources whose columns a view takes by their places, or compares all together. The view is stale unless those still have their noted columns in the noted order. The bug was seen on a cluster; the test was not run without the fix.

**Cost.** Such a view is also stale where its rows would still be right: if the column was only renamed, if every branch of a `UNION` lost it, or if `CORRESPONDING` pairs the columns by name. A view of an earlier release or another engine has no note, and is not protected until it is replaced.

**Since then** [binding a view once](../binding-views.md) has replaced this fix, with its limits and its cost.
