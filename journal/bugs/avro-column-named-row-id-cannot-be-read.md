# A column named `_row_id` cannot be read from an Iceberg table of Avro

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `OtherEnginesTest.bothReadAColumnOfAvroThatIsNamedAsIcebergsOwn`

**How it showed.** The table is made, and reading the column fails with "multiple fields for name _row_id". In format 3, so does an `UPDATE` of a table of Parquet.

**Cause.** The connector takes the name for Iceberg's own column, and adds that to the schema.

**Fix.** `LineageMends` adds Iceberg's own columns only where their names are free. Format 3 must store its own column under that name, so there a statement that needs it is refused, and says to rename the table's.

**Cost.** None.
