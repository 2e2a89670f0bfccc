# An Iceberg table with a column of `fixed[n]` could not be read

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, before their release
- **Test:** `IcebergFiltersTest.aColumnOfFixedBytesIsReadAndChanged`

**Cause.** Trino shows such a column as `varbinary`, but cannot convert its bounds, and takes its values in Avro for those of `binary`.

**Fix.** `IcebergMends` converts both. The test of Parquet was seen to fail on bcc05fe3. Iceberg's library still refuses a filter that compares the column with a constant of another length, and names both.
