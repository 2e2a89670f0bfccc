# A Parquet catalog inside an Iceberg table showed its deleted rows

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E29, which holds now
- **Test:** `OtherPeoplesFilesTest.theInsideOfAnIcebergTableIsNotReadAsParquet`

**How it showed.** With the table's own folder as the location, `data` was offered as a table.

**Cause.** The check looked only below a table's folder.

**Fix.** The location and the folders above it are checked too, by their names only, when the catalog is attached and whenever a table is described. A folder that the node may not list is passed over.

**Cost.** On S3, three more listings for each level of the location's path, for each table in a statement.

**Second look.** A tester read against its cousins, and its test was run again; nothing was found.
