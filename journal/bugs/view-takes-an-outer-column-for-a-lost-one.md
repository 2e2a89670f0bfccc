# A view's subquery took an outer column for one that its table had lost

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of stored views
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aViewIsStaleOnceItsSubqueryHasLostAColumn`, and the script `answers/views-of-stars.sql`

**How it showed.** A view filtered by `EXISTS (SELECT 1 FROM permits WHERE id = shops.id)` showed every row after `permits.id` was renamed.

**Cause.** A view's names are resolved at each read, and a name that one scope lacks is looked up in the next.

**Fix.** The view's note tells which columns each source has lost. Before a name leaves a scope, `LostColumns` checks whether it meant one of those, also through stars, joins and aliases, and if so calls the view stale. A view that does not name the column goes on working. Both tests fail without the fix.

**Cost.** A view of an earlier release or another engine has no note of its sources, and is not protected until it is replaced.

**Since then** [binding a view once](../binding-views.md) has replaced this fix, with its limits and its cost.
