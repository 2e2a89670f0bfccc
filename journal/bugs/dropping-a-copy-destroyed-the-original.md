# Dropping a copy of an Iceberg table's folder deleted the original's files

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E3, which holds now
- **Test:** `OtherPeoplesFilesTest.aCopiedIcebergTableNeverTouchesItsOriginal`

**How it showed.** A folder made with `cp -r` appears as a table. Dropping it left the original unreadable, and an `INSERT` into it wrote into the original's folder.

**Cause.** Iceberg's metadata names files by absolute paths, and the connector wrote and deleted whatever they named.

**Fix.** `TableFolder` holds all that is written or deleted for a table against the folder in which the table was found. Each change checks first that the metadata names this folder, and the commit checks it again. `DROP TABLE` is Weft's own now, and deletes only within that folder, so a copy can still be dropped. The test tries every change and table procedure on a copy, on a folder and on S3.

**Cost.** A copied or moved table cannot be changed, and neither can one whose properties send its data elsewhere than to its own folder `data`. Each change reads the current version once more.

**Second look.** Every deletion in the connector's sources was held against `TableFolder`, by reading. None reaches beyond the table's folder. [Catalog services](catalog-service-deletes-foreign-files.md) were mended separately.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
