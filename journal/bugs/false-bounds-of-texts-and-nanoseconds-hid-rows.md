# Other programs' false bounds of texts and of nanoseconds hid rows of an Iceberg table

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `IcebergFiltersTest.norDoFalseBoundsOfTextsAndNanoseconds`

**How it showed.** In a table of PyIceberg, `remark IS NOT NULL` counted 1,000 for 1,750. In ORC files of Iceberg's library, a filter on a `timestamp_ns` found no row.

**Cause.** Arrow writes no bounds for a row group with a text over 4 kB, and PyIceberg takes the file's from the other groups. Iceberg's library stores microseconds as the bounds of ORC's nanoseconds. Weft believed both.

**Fix.** Another program's bounds of a text count only for a file of one row group, or of ORC, or if its writer counts NaNs and so has seen the values. Those of nanoseconds count only for Parquet.
A commit that merges manifests leaves these bounds in place for other engines. The test was seen to fail on bcc05fe3.

**Cost.** Filters on texts read the footer of each such file, where they skipped it. A manifest does not say who wrote it, so sound files of tables without floats pay that too.

**A second tester** compared filters with full scans in 21 tables of PyIceberg. Long texts, emoji, bytes, UUIDs and decimals held. [Unsigned numbers](unsigned-number-of-an-added-file-was-negative.md) and [fixed bytes](iceberg-column-of-fixed-bytes-was-refused.md) did not.
