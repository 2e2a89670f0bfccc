# A view's subquery takes an outer column for one that its table has lost

- **Area:** access
- **Class:** HOLE
- **State:** open
- **Found by:** an independent test of stored views
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aViewIsStaleOnceItsSubqueryHasLostAColumn`
- **Known issue:** If a table in a view's subquery loses a column, the view takes an outer column of that name, and may show rows that it hid. Write such columns with their table's name.

**How it showed.** A view filtered by `EXISTS (SELECT 1 FROM permits WHERE id = shops.id)` still answers after `permits.id` is renamed.

**Cause.** A view's names are resolved at each read, and its note does not say which columns it used.

**Fix.** None was tried. A lost column would have to stay in its table's scope, and fail the view that names it.

**Until it is fixed.** Write `permits.id`.

**Cost.** None.
