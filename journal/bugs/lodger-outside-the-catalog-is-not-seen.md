# A drop or a search for orphans deletes the data of another Iceberg table in the same folder, if the catalog does not list that table

- **Area:** files
- **Class:** LOSS
- **State:** open
- **Found by:** not recorded; it is what another fix left
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.norIsThatOfALodgerOutsideTheCatalog`
- **Known issue:** If a table outside an attached Iceberg catalog writes its data into the folder of a table in that catalog, and keeps its versions elsewhere, `remove_orphan_files` deletes that data, and so does `DROP TABLE` without a catalog service. Give every table a folder of its own.

**How it showed.** It is what remains of [the lodger's bug](drop-takes-the-data-of-a-lodger-for-leftovers.md). The test shows the drop. The search for orphans, and a listed table that no longer says that it writes there, are known by reading.

**Cause.** A data file does not say whose it is. Nothing that the catalog can reach tells such a file from one that a failed write left.

**Fix.** None is possible for a search for orphans, whose very task is to delete the files there that the table does not name. A drop could leave them, as it does through a service. That was not done: without a service no table is made in a folder that holds a file, so the name of any table that had a failed write would stay blocked until its folder was deleted by hand, with the lodger's data in it.

**Cost.** None.

**Second look.** By reading, the argument holds for the search for orphans: a lodger's file and a failed write's can be the same in name, place and bytes, so the only cure is to withdraw the procedure.
For the drop a fix is possible, and is one line of `TableFolder`: delete only the files that the table names. It was not made, because every table that has had a failed write would then [block its name](dead-creation-blocks-its-iceberg-folder.md), and the error would send the operator to delete the same files.
A whole fix must also let a table be made among such files. That changes a rule on which [other fixes](dropping-a-table-deleted-foreign-files.md) rest, and is too risky without new runs of the faults of attached catalogs.
