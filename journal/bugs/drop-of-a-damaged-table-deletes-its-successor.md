# Through a Hive metastore or Glue, dropping a table that has lost all its versions deletes a later table in the same folder

- **Area:** files
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `ServedFolderTest.aTableThatHasLostItsVersionsSparesALaterOneInItsFolder`
- **Known issue:** With a Hive metastore or Glue, `DROP TABLE` of an Iceberg table whose metadata is gone deletes any one other table that has since been made in the same folder. Remove such an entry in the service itself.

**How it showed.** By reading. The test shows that the other table's version and data file are chosen for deletion; no Hive metastore or Glue was run.

**Cause.** The connector drops a damaged table by its folder. [The guard for that](catalog-service-deletes-foreign-files.md) takes a folder to be shared only if it holds versions of two tables, and here it holds those of one.

**Fix.** None has been tried. A damaged table cannot say which versions are its own, so its drop should delete nothing while the folder holds one that can be read.

**Cost.** None.
