# A `DELETE` of whole files reported another statement's count

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U13, which holds now
- **Test:** `ServedTablesTest.aDeletionOfWholeFilesReportsItsOwnCount`

**How it showed.** It deleted 3 rows, and reported 997.

**Cause.** Trino reads the summary of the table's latest snapshot after its commit.

**Fix.** The count is that of the snapshot which the statement made.

**Cost.** None.
