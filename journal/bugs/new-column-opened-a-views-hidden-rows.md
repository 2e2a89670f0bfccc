# A new column in a view's subquery opened its hidden rows

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of accounts and clients
- **Reproduction:** none
- **Test:** the script `answers/views-of-stars.sql`

**How it showed.** A view filtered by `EXISTS (SELECT 1 FROM permits WHERE allowed = region)` showed every row once `permits` had a `region` of its own.

**Cause.** A view's names are resolved at each read. [New columns were hidden](views-still-saw-new-columns.md), but not once the table had also lost one.

**Fix.** They stay hidden then too. The bug was seen on a cluster; the test was not run without the fix.

**Cost.** A view of an earlier release or another engine has no note of its sources, and is not protected until it is replaced.

**Since then** [binding a view once](../binding-views.md) has replaced this fix, with its limits and its cost.
