# Sound Parquet files were refused, some as damaged or with a Java error

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the study of troubles that other loaders have had
- **Reproduction:** none
- **Test:** `OrdinaryParquetTest.emptyFilesCodecsAndUnsignedNumbersAreRead`, `OrdinaryParquetTest.dailyFilesGetTheTypesThatHoldThemAll`, `OrdinaryParquetTest.aFooterThatMakesNoSenseIsNoJavaError`

**How it showed.** An empty file from pandas failed its whole folder. So did LZ4, Brotli, unsigned integers, and a day on which a column was all NULL or had a fraction.

**Cause.** A row group without rows has no pages to point to, Trino lacks two codecs, and the files' types had to be equal.

**Fix.** Such row groups are skipped, `CodecMends` adds the codecs, and `FileType` unites the types. `Refusal` shows only our own words.

**Cost.** Converted columns are copied value by value. The test of a file outside an attached folder's sample now wants the right values for two files that it wanted refused, and has two other files refused.

**Second look.** None yet.
