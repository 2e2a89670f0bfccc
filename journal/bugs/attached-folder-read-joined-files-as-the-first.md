# An attached folder read joined files of Parquet as the first one alone

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** D208
- **Test:** `OrdinaryParquetTest.filesThatWereJoinedAreRefused`

**How it showed.** Three files that were joined end to end gave 100 rows of 300.

**Cause.** Only a load searched for the seam, since that cost a read.

**Fix.** `ForeignParquet` searches as it opens any file, and reads only if the footer leaves bytes unexplained.

**Cost.** One small read for a sound file with such bytes.
