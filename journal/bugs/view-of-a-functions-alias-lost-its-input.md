# A view with `p.*` over a table function lost the columns of its input

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of upgrades
- **Reproduction:** none
- **Test:** `DeducedSourcesTest.aFunctionsAliasTellsNothingOfTheColumnsThatItPassesOn`, and the script `models/views-of-scores.sql`

**How it showed.** After the upgrade, a view of `SELECT p.* FROM TABLE(predict('m', TABLE(t))) p WHERE id < 5` could not resolve `id`. Inside a `LATERAL` it took the outer row's, and gave other rows. A new view of that text went stale when `t` lost any column. No release had either fault.

**Cause.** `p.*` was taken to hand on all the function's columns, but an alias covers only its own. Those of its input were missing from the view's result, and so were [hidden as new](views-still-saw-new-columns.md).

**Fix.** Such a star tells only of the function's own columns. The script fails without the fix. The unit test asks a method that the fix brought, so it was not run without; the upgrade itself was tried on a cluster, before and after.

**Cost.** None.
