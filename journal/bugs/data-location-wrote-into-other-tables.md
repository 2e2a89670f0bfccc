# A user who might only create Iceberg tables could write into every other table's folder

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G12, which holds now
- **Test:** `OtherPeoplesFilesTest.whatIsNotOfferedIsRefusedBeforeItTouchesAFile`, `GuardedClusterTest.anAttachedCatalogIsOpenedByGrants`

**How it showed.** With `data_location` she added rows to a folder of Parquet, and blocked all commits to another table.

**Cause.** Only a new table's `location` was checked.

**Fix.** A table's data must go to its own folder `data`, and its metadata to its own `metadata`. That is checked before a creation, before each change and at each commit, which covers `SET PROPERTIES` and the older names of the property. Only an administrator may give `location` or `data_location` at all. That also closes the cousin in a catalog service, which was tested only on a folder. Each of the two tests was seen to fail at its statement with only its own check taken out.

**Cost.** Other users cannot give a `location`, even the table's own.

**Second look.** By reading, every file that a commit writes is held against the table's folder, and the data's place is checked before each change. Nothing was found.
