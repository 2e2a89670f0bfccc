# One large view made a whole backup of 45dc9e81 impossible to restore

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (B301)
- **Test:** `EarlierViewsTest.aViewAtTheEarlierLimitIsBoundInPlaceAndInARestore`, `aViewThatFailsHoldsUpNoOther`

**How it showed.** With one view of 390 kB, the restore failed with "A change to the catalog may take 1280 KB".

**Cause.** A bound view's record held its query up to three times, and a table's columns once for each use, all as plain text. A restore staged that record whatever its size.

**Fix.** [The texts are packed](../binding-views.md#the-size-of-a-bound-view). A view that still does not fit is restored as it was, and bound for each read. The reproduction holds. The tests need the new record, so they could not be run on the old code; the first failed while the packing looked back only one megabyte.
