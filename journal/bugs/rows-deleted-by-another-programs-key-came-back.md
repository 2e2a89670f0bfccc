# Rows that another program had deleted by key came back in an Iceberg table

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `IcebergFiltersTest.aRowThatAnotherProgramHasDeletedByItsKeyStaysDeleted`

**How it showed.** With a UUID key, no equality delete applied: 1,100 rows were counted for 900, and `optimize` stored the dead ones for good.
With any key, a delete that carries its whole row was skipped under a filter on another column. `WHERE status = 'open'` gave a row that had been shipped, and an `UPDATE` stored it anew.

**Cause.** Both lie in Iceberg's library. It orders UUIDs as signed, while files order them as unsigned, so the bounds of random keys are an empty range. And it applies a scan's filter to all metrics of a file of deletions, also those of columns that are not its keys.

**Fix.** `DoubtfulMetrics` takes out all bounds of UUIDs, and all metrics of an equality delete but those of its keys. The test was seen to fail on bcc05fe3.

**Cost.** A filter on a UUID skips no file of an Iceberg table. It still skips row groups.

**A second tester** had Iceberg's library delete whole rows by keys of six types, with NULL, NaN and both zeros among them, in three formats and by two kinds of partition. All 174 answers from 29 tables were right.
