# The upgrade made large views unreadable

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (B302)
- **Test:** `EarlierViewsTest.aViewThatFailsHoldsUpNoOther`, `MigrationTest.aRecordAtItsLimitMayGrow`

**How it showed.** A union of 24 tables of 500 columns failed with "Planning this statement would exceed the gateway's memory limit", and so did large views whose names came after it.

**Cause.** A bound view's record held its query up to three times, and a table's columns once for each use, all as plain text. The refusal of one record ended the loop that binds them all. An unbound view is bound for each read, and each parse of that was charged to the statement for good.

**Fix.** [The texts are packed](../binding-views.md#the-size-of-a-bound-view). A view's failure, of any kind, skips only that view. The trials of binding are charged only while they last, and the written query in a bound text is no longer parsed. A step of any migration may now exceed a change's limit by a quarter, as a restore may, since a record at its limit would otherwise keep every gateway from starting. The reproduction holds, and the tests were not run on the old code.
