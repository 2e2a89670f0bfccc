# A column named `_row_id` cannot be read from an Iceberg table of Avro

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `OtherEnginesTest.bothReadAColumnOfAvroThatIsNamedAsIcebergsOwn`

**How it showed.** The table is made, and reading the column fails with "multiple fields for name _row_id". In format 3, so does an `UPDATE` of a table of Parquet.

**Cause.** The connector takes the name for Iceberg's own column, and adds that to the schema.

**What was tried.** Nothing yet.

**Until it is fixed.** Give the column another name.
