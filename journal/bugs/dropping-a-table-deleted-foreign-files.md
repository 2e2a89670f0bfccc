# CREATE OR REPLACE moved into another program's folder, and DROP TABLE then deleted that program's files

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E25, which holds now
- **Test:** `OtherPeoplesFilesTest.whatIsNotOfferedIsRefusedBeforeItTouchesAFile`, `OtherPeoplesFilesTest.changingAndDroppingAnIcebergTableTouchesOnlyItsOwnFiles`, `OtherPeoplesFilesTest.aCreationThatFailsLeavesItsFolderFreeForTheNext`

**How it showed.** A plain `CREATE TABLE` refused a subfolder with other files in it, but `OR REPLACE` did not, and the drop took the whole folder.

**Cause.** The connector tests for an empty folder only without `OR REPLACE`, and ends a drop by deleting the folder.

**Fix.** A first version is made only in a folder without files. A drop deletes the files that the table names, and those named as Iceberg's writers name theirs below `data` and `metadata`, and leaves all others. The cousin `remove_orphan_files` deleted any old file in the folder, also a whole nested table, and now sees only files with such names. A creation that fails deletes its own data files, so that the next can use the folder, and the test of that fails with the deletion taken out.

**Cost.** After a gateway has died during `CREATE OR REPLACE TABLE AS` of a new table, or its commit has failed, the folder must be deleted by hand, as it already had to be without `OR REPLACE`. A dropped table's folder stays if other files are in it.

**Second look.** The rule for names was tried with a table below another's `data`, [whose files it deleted](nested-table-lost-its-data-files.md). That is fixed.
