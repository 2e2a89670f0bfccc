# A drop or a search for orphans deleted the data of another Iceberg table in the same folder, if that one kept its versions elsewhere

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aTableSparesAnotherInItsFolderThatKeepsItsVersionsElsewhere`, `OtherPeoplesFilesTest.noDeletionTakesALodgersDataForLeftovers`

**How it showed.** By reading, and then in the first test, which shows a drop through a catalog service. The second showed that `remove_orphan_files` went ahead too, with a service and without one. It is the reverse of [an earlier bug](table-with-versions-elsewhere-deleted-its-neighbour.md).

**Cause.** A folder counted as shared only if it held versions of two tables. Otherwise every file there that is named as Iceberg's writers name theirs was taken for a leftover of a failed write.

**Fix.** Through a service, a drop deletes only the table's versions and the files that it names. `DROP SCHEMA ... CASCADE` takes the same path, and the removal of a materialized view's folder has the same rule, but that was not run. A search for orphans first has `Lodgers` read every other table of the catalog. It is refused if one has its location, its data path or its metadata path in the part of the folder that is searched, or cannot be read. Without a service, leftovers would keep the next table out of the folder, so a drop still deletes them, but only after the same check. By reading, `expire_snapshots` and `OR REPLACE` delete nothing that the table did not name or the statement did not write.

A data file does not say whose it is. So a search for orphans, and a drop without a service, cannot know of a lodger that the catalog does not list, or of one that no longer says that it writes there. A drop also deletes files of its table that a second table names too.

**Cost.** A drop through a service leaves what failed writes left. A search for orphans reads the current version of every table in the catalog, eight at a time, and one unreadable table refuses it. So does a copy of the table in the same catalog. A drop without a service reads them too if it finds leftovers.

**Second look.** By reading, it holds for every table that the catalog lists and that says where it writes. The rest is [an open bug](lodger-outside-the-catalog-is-not-seen.md), which a test shows. Deleting a dropped table's own files, although a second table names them, is what the documents say; the rule for materialized views has still not been run.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
