# A scan under a `LIMIT` did not notice that its attached file had been replaced

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** none
- **Test:** `DamagedTablesTest.aFileOfParquetThatIsReplacedDuringAStatementFailsIt`

**How it showed.** By reading.

**Cause.** The file's time was compared at the end of a scan, which a `LIMIT` never reaches, and only to within a second.

**Fix.** It is compared before rows pass, whenever bytes have been read since the last time. Only a time in whole seconds, as S3 gives it, has that slack.

**Cost.** On S3, a file that takes several reads may take as many further requests.
