# Through a catalog service, dropping a table that keeps its versions elsewhere deleted another table in its folder

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aTableThatKeepsItsVersionsElsewhereSparesAnotherInItsFolder`

**How it showed.** With a stand-in for Glue, a table had `write.metadata.path` outside its folder, in which another table lay. Its drop deleted that other table.

**Cause.** As with [a damaged table](drop-of-a-damaged-table-deletes-its-successor.md), the folder held the versions of just one table, which were taken for those of the named one.

**Fix.** `ServedFolder` takes a folder for a table's alone only if the table's current version is there. Otherwise a drop deletes only what the table names, and `remove_orphan_files` is refused.

**Cost.** Such a table cannot be searched for orphans, and its drop leaves what failed writes left.

**Second look.** By reading, the named case holds. The reverse cannot be seen from the folder: a drop [took](drop-takes-the-data-of-a-lodger-for-leftovers.md) another table's data files in its own `data` for leftovers, if that table kept its versions elsewhere. That is mended too.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
