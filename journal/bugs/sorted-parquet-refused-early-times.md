# A sorted table of Parquet refused the early times that only ORC should

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `SortedWritesTest.parquetKeepsAnEarlyTimeThatOrcRefuses`

**How it showed.** A write of 200 MB with the time `1960-01-01 00:00:00.000700` was told to "use the format PARQUET", which it did. No release had this.

**Cause.** A sort of more than 64 MB passes through temporary files of ORC, and [the refusal](early-times-in-orc-moved-between-engines.md) held for every writer.

**Fix.** A sort's files may have such a time, since only Trino reads them.

**Cost.** None.
