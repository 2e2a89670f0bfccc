# The upgrade filled a catalog that was three eighths full

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (B303)
- **Test:** `EarlierViewsTest.bindingTakesNoMoreOfTheQuota`, `aCatalogThatFormat5HasFilledGetsItsRoomBackWithoutTheEngine`

**How it showed.** With 100 views of 60 kB, every write failed after the upgrade with "The catalog is full".

**Cause.** A bound view's record held its query up to three times, and a table's columns once for each use, all as plain text. The quota counted all of it.

**Fix.** [The texts are packed](../binding-views.md#the-size-of-a-bound-view). An upgraded view counts for no more than it did. The migration to format 6 does the same for what bcc05fe3 stored: a cluster that bcc05fe3 had left full, and with an unreadable view of 950 kB, took writes and read that view after the upgrade. The reproduction holds, and the tests were not run on the old code.
