# A drop deleted a user's copy of a data file

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U14, which holds now
- **Test:** `CopiedTablesTest.aCopyOfAFileInAnotherFolderIsNotTheTables`

**How it showed.** A copy under the same name in `data/kept` went with the table.

**Cause.** The mark in a file's name stood only for its table.

**Fix.** Each folder below `data` has a mark of its own.

**Cost.** What 377fade0 wrote in such folders is deleted only while the table names it, so its orphans stay.
