# An INSERT put files of the old columns into a replaced Iceberg table

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aWriteDoesNotLandInAReplacementThatCannotReadIt`, `OtherPeoplesFilesTest.aWriteOutlivesChangesThatLeaveItsFilesReadable`, `IcebergFiltersTest.aRollbackBringsBackNoFilesOfOtherTypes`

**How it showed.** An `INSERT` overlapped a `CREATE OR REPLACE TABLE`, and both were confirmed. The integer 20240102 was then read as a date in the year 57385. With other types, or without the old partition column, reads failed. A `rollback_to_snapshot` across a replacement did the same.

**Cause.** A replacement keeps the table's identity, and a column's number if its name stays. Iceberg applies an overtaken write to the newer table without comparing their schemas, and a rollback keeps the present schema.

**Fix.** Both fail unless the files fit: each column has the same type or a wider one, no column has become `NOT NULL`, and the fields of their partitioning are there. A write that fits counts as the later of the two. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It applies to a catalog service too, but its test uses a folder.

**Cost.** Such a write must be sent again. An old snapshot that does not fit can still be copied, with `FOR VERSION AS OF`.

**Second look.** A tester ran eleven overlaps of an INSERT, UPDATE or DELETE with a replacement or a change of columns, partitioning or format version, and each was either whole or absent. A rollback across a replacement whose row column has none of the old fields was still confirmed; run again after a further fix, it is refused.
