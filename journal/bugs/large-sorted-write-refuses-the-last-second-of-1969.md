# A large write to a sorted Iceberg table refuses a time within the last second of 1969

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `SortedWritesTest.parquetKeepsTheLastSecondOf1969`

**How it showed.** A table of Parquet with `sorted_by` refused 200 MB of rows with the time `1969-12-31 23:59:59.5`.

**Cause.** A sort of more than 64 MB passes through temporary files of ORC, which would store that time as one of 1970.

**What was tried.** Only the message, which now names the sort. Those files would have to hold times as plain numbers, also within arrays and rows.

**Until it is fixed.** Write such rows while the table has no `sorted_by`.
