# Some views still failed, or gave other rows, once a table had gained a column

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of stored views
- **Reproduction:** none
- **Test:** the script `answers/views-of-stars.sql`, and `DeducedSourcesTest`

**How it showed.** Views failed that had a list of column aliases, `TABLE t` in a union, a star in `IN`, a later branch with other names, or a join whose one side gained a name of the other. `count(*)` over `DISTINCT *` changed, and a subquery took a new column for an outer one of its name.

**Cause.** Two mechanisms guessed from a view's result what its stars had stood for, and neither knew of other uses of a table.

**Fix.** One mechanism replaces both: `ViewMends` hides from a view's query every column that a table, view or table function has gained since. `CREATE VIEW` notes their columns in a comment at the end of the stored text, which listings leave out. A view without a note, of an earlier release or another engine, has them deduced from its result by `DeducedSources`. The migration cannot note them, since it can reach no attached catalog and run no earlier release's functions.

**Cost.** A stored view is longer by its sources' column names, and other engines see that comment in an attached catalog. Where the result of a view without a note does not tell, the view behaves as in 377fade0. A row that gains a field has changed its type, and still makes `t.r.*` stale.

The script's new cases were not run without the fix.

**Since then** [binding a view once](../binding-views.md) has replaced this fix, with its limits and its cost.
