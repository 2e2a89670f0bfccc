# A slow CREATE OR REPLACE was confirmed though a DROP TABLE had deleted its files

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E26, which holds now
- **Test:** `OtherPeoplesFilesTest.aWriteWhoseFilesADropHasDeletedIsNotConfirmed`

**How it showed.** The table was back, and could not be read.

**Cause.** The connector never looks again at a table that it replaces.

**Fix.** The commit checks that the version before its own is still there and of the same table, and that all its new files are. A first version also needs a folder without any version. The test also covers a new table whose folder is deleted meanwhile.

**Cost.** None beyond those checks.

**Second look.** A creation was held at its commit while a rival was dropped, and [lost its files](drop-deleted-the-files-of-a-new-table.md), also in a folder of Parquet. That is fixed.
