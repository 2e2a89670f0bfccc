# Through an Iceberg catalog service, a drop or a search for orphans deleted other programs' files, and checksums were not compared

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aSearchForOrphansThroughACatalogServiceSparesOtherFiles`, `OtherPeoplesFilesTest.aDropThroughACatalogServiceSparesOtherFiles`, `OtherPeoplesFilesTest.aTableOfACatalogServiceSparesAnotherInTheSameFolder`, `OtherPeoplesFilesTest.aPageThatDoesNotMatchItsChecksumIsRefusedThroughACatalogServiceToo`

**How it showed.** With a REST catalog, `remove_orphan_files` deleted an old CSV file in the table's folder, and `DROP TABLE` asked the service to purge, which may empty the folder. By reading, `DROP TABLE` through a Hive metastore or Glue deleted the whole folder.

**Cause.** A catalog that is attached through a service was Trino's connector with only a check of values around it. That connector takes everything below a table's location for the table's own.

**Fix.** No operation is taken away. `ServedTables` puts itself between the connector and S3, below the keys that a service hands out, and narrows each deletion by folder to the files that `ServedFolder` finds to be the table's, by the rules that hold without a service. `DROP TABLE` and `DROP SCHEMA ... CASCADE` take one path for all three kinds of service: Weft lists the table's own files, has the service forget the table, and deletes them. Where a folder holds versions of two tables, a drop deletes only what its table names, and a search for orphans is refused. The same access to the files lets Weft compare checksums.

All this was tried only against the stand-in for a REST server. No Hive metastore, real Glue or handed-out key was tried, and neither was the narrowed removal of the folder of a materialized view. Two entries of a service that name the very same table cannot be told from one.

**Cost.** A drop and a search for orphans list the table's folder and read each of its versions. A drop needs keys that may list and delete there, and leaves the files that the table keeps outside its folder, or all that remain if the gateway dies halfway. A table of Amazon's S3 Tables, whose bucket holds nothing else, is still purged by the service. Parquet pages that have checksums are read twice.

**Second look.** Three cases still lost data, and are now mended: [a damaged table](drop-of-a-damaged-table-deletes-its-successor.md), [a copied one](copy-in-a-catalog-service-destroyed-its-original.md) and [expired snapshots](expired-snapshots-took-other-tables-files.md).

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
