# An equality delete by a nested field hid every row

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.anEqualityDeleteByANestedFieldIsRefused`, `IcebergFiltersTest.aDeleteCountsTheRowsThatEqualityDeletesHaveLeft`

**How it showed.** Another program deleted the rows of an Iceberg table with `r.a = 2`, by an equality delete. Weft then read no row at all, and `optimize` committed an empty table. Beside any equality delete, a `DELETE` of whole partitions reported a wrong count.

**Cause.** Trino looks for the key among the top-level columns of both files, reads NULL on both sides, and takes that for a match. For the count it subtracts the number of keys from the number of rows.

**Fix.** A file with such a delete is refused, with an error that says what to do. In a table with equality deletes, `DELETE` reads the rows that it takes. The cures are among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). They apply to a catalog service too, but their tests use a folder, and deletes in Avro.

**Cost.** Such a table cannot be read until its writer has compacted it. A `DELETE` of whole partitions is slower beside equality deletes, and leaves the files until `optimize`.

**Second look.** A tester ran 31 random histories with equality deletes from Iceberg's own library: the 8 with nested keys were refused, and the other 23 had the right rows and counts. A DROP COLUMN of such a key is confirmed, and reads are then refused until the other program compacts the table.
