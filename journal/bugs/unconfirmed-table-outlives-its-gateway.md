# A gateway that died while it withdrew a new attached table left a table that gave errors

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCreationWhoseFilesWereDeletedIsNeverSeen`, `OtherPeoplesFilesTest.aCreationOfAFolderOfParquetFailsIfARivalHasComeAndGone`

**How it showed.** One creation was held just before its commit, while a second one created the table and that was dropped. The first then committed, found its files gone, and [withdrew the commit](drop-deleted-the-files-of-a-new-table.md). Until then, or for good if its gateway died, the table was listed and could not be read.

**Cause.** A folder offers one atomic step, which is to create a file if its name is free. A commit could therefore not depend on what had happened since its statement began.

**Fix.** A folder of Parquet has [a pointer](../iceberg-pointers.md#folders-of-parquet) too, and a creation commits only if that has not moved since it began. A manifest or a version that arrives after its table's drop is known by the pointer and by its missing files, and is passed over.

**Cost.** A creation of a folder of Parquet fails if a rival has come and gone meanwhile.
