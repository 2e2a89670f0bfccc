# Through an Iceberg catalog service, a search for orphans deletes other programs' files, and checksums are not compared

- **Area:** files
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aSearchForOrphansThroughACatalogServiceSparesOtherFiles`
- **Known issue:** In an Iceberg catalog that is attached through a catalog service, `remove_orphan_files` and `DROP TABLE` can delete any file below the table's location, as they do in Trino, and Parquet's checksums are not compared. Keep nothing else in such a table's folder, or attach the catalog with `read_only`.

**How it showed.** With a REST catalog, `remove_orphan_files` deleted an old CSV file in the table's folder. By reading, `DROP TABLE` through a Hive metastore or Glue deletes the whole folder.

**Cause.** A catalog that is attached through a service is Trino's connector with only a check of values around it. It has no list of safe operations, and Weft has no access to its files, by which to compare checksums.

**Fix.** None yet. In a folder, Weft gives the connector a file system that hides other people's files. With a service, the connector builds its own, often from keys that the service hands out for each table. Refusing these statements would leave such a table without upkeep.

**Cost.** None.
