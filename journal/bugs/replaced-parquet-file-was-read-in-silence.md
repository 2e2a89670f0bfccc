# A statement read a file of Parquet that was replaced after its listing

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** reading the code
- **Reproduction:** none
- **Test:** `DamagedTablesTest.aFileOfParquetThatIsReplacedDuringAStatementFailsIt`

**How it showed.** If the new file had the old one's length, two scans of one statement could see different rows.

**Cause.** Only a job compared the files with its listing.

**Fix.** Each scan of a file ends by comparing its time with the listed one. A replacement within a second of the old file's time, or a scan that a `LIMIT` ends early, is not noticed.

**Cost.** One more request for each split.
