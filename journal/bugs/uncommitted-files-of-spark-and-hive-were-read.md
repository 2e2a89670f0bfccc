# The uncommitted files of a Spark stream were read as plain Parquet

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U16, which holds now
- **Test:** `TableFormatsTest.aListingAndAFolderShowTheSameFormat`, `DamagedTablesTest.aFolderWhoseFilesDoNotAllCountIsRefusedByItsFormat`

**How it showed.** A failed batch's rows were counted twice.

**Cause.** The formats were listed three times, and no list had Spark's streams or Hive's transactional tables.

**Fix.** `TableFormats` is the one list, for folders, S3 and `weft load`. It has those two and Paimon, and the refusal names the format. Hive's folders are known by numbers of seven digits, so that a date in a name does not count.

**Cost.** A statement on a folder of Parquet on S3 sends two more listings for each level of its location.
