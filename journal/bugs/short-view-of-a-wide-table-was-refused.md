# A short view of a wide table was refused as over 1 MB

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (B305)
- **Test:** `LargeViewsTest.aShortViewOfManyUsesOfAWideTableIsStored`

**How it showed.** A union of 30 reads of a table with 500 columns, 1,679 characters in all, could not be created.

**Cause.** A bound view's record held its query up to three times, and a table's columns once for each use, all as plain text.

**Fix.** [The texts are packed](../binding-views.md#the-size-of-a-bound-view). The test fails on bcc05fe3.
