# Through a catalog service, a drop deletes the data of another table in the same folder, if that one keeps its versions elsewhere

- **Area:** files
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aTableSparesAnotherInItsFolderThatKeepsItsVersionsElsewhere`
- **Known issue:** If two Iceberg tables of a catalog service have the same location, and one sets `write.metadata.path`, then `DROP TABLE` or `remove_orphan_files` of the other deletes its data. Give each table a location of its own, or remove one with `unregister_table`.

**How it showed.** By reading, and then in the test, which shows the drop. It is the reverse of [a bug that is fixed](table-with-versions-elsewhere-deleted-its-neighbour.md).

**Cause.** A folder counts as shared only if it holds versions of two tables. Otherwise every file there that is named as Iceberg's writers name theirs is taken for a leftover of a failed write.

**Fix.** None has been tried. A drop could delete only the files that its table names. A search for orphans would have to ask the service for every table's location.

**Cost.** None.
