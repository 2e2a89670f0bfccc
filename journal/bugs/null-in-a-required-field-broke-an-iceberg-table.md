# A NULL in a required element or field made an Iceberg table unreadable

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `NestedFieldsTest.aNullInARequiredPartIsRefused`

**How it showed.** Another engine's table had a list of required numbers. An `INSERT` of `ARRAY[1, NULL, 3]` was confirmed, and every later scan of that column called the file damaged. So it went for fields of rows, and for values of maps.

**Cause.** The engine checks `NOT NULL` only for whole columns. Parquet has no mark for a required value that is missing, so the file had fewer values than it counted.

**Fix.** Every page is checked against the table's schema, at any depth, before it is written in any format.

**Cost.** One look at the NULLs of each required part.
