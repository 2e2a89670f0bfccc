# A view swapped values once a stored row's fields changed places

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D301)
- **Test:** the script `answers/views-of-fields.sql`, `LargeViewsTest.rowsThatAreAsTheyWereAreNotCopied`

**How it showed.** After a table was built anew with `ROW(cost, price)` for `ROW(price, cost)`, views that compared, cast, subscripted or unnested such a row gave other values or other rows.

**Cause.** Binding named a row's fields in two shapes only: an `UNNEST` of a stored column, and a star without a call.

**Fix.** The list through which a view reads each source [builds its rows anew by name](../binding-views.md#the-fields-of-rows), unless all uses go by name anyway. The two special cases are gone. Views of format 5 are bound again by the upgrade, which we ran from 45dc9e81 through bcc05fe3. The script gives swapped values on bcc05fe3.

**Cost.** A view that hands whole rows to a function or a lambda is stale once they lose a field, even one that it does not use. A view that bcc05fe3 made in an attached catalog is not rewritten, and must be replaced.
