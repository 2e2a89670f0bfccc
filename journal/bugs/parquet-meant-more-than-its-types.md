# A Parquet column whose meaning is in the footer's notes was misread

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the study of troubles that other loaders have had
- **Reproduction:** none
- **Test:** `OrdinaryParquetTest.whatOnlyArrowNotesIsKeptOrRefused`, `OrdinaryParquetTest.sparksOldCalendarIsConvertedOrRefused`

**How it showed.** Durations and periods from pandas became bare integers, and its time zones became UTC. Spark's 0001-01-01 became 0000-12-30. Attached folders did the same.

**Cause.** Only Parquet's own types were read, and not `ARROW:schema` or Spark's marks.

**Fix.** `ParquetTypes` gives each column a `Meaning`, at any depth. Periods, and Spark's early times in a zone other than UTC, are refused.

**Cost.** In an attached folder, a filter on a converted column skips no row groups. An interval keeps milliseconds, so finer durations must go into a `varchar`.

**Second look.** None yet.
