# A large write to a sorted Iceberg table refuses a time within the last second of 1969

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `SortedWritesTest.parquetKeepsTheLastSecondOf1969`

**How it showed.** A table of Parquet with `sorted_by` refused 200 MB of rows with the time `1969-12-31 23:59:59.5`.

**Cause.** A sort of more than 64 MB passes through temporary files of ORC, which would store that time as one of 1970.

**Fix.** `SortedTimes` moves every time before 1970 a second back in those files, and forward again as they are read. It works on single columns, and so also within arrays and rows.

**Cost.** A sort that spills copies its times twice more. We did not time that.
