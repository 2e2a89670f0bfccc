# A deletion from a large Avro file took other rows

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aChangeToALargeAvroFileTakesOnlyItsOwnRows`

**How it showed.** In an Iceberg table with one Avro file of 192 MB, a `DELETE` of one row and an `UPDATE` of another made two more rows vanish.

**Cause.** Trino reads such a file in parts of 128 MB, and numbers the rows of each part from zero. It takes those numbers for positions in the file, both when it records a deletion and when it applies one.

**Fix.** An Avro file is not cut into parts. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It applies to a catalog service too, but its test uses a folder.

**Cost.** One thread reads each Avro file. A deletion that an earlier release recorded in a later part of a file has the wrong position for good: it takes a row of the first part, and the row that was meant comes back. Check such a table against a snapshot from before.

**Second look.** A tester read the fix, and ran random deletions and updates on small Avro tables, which held. No large file was run.
