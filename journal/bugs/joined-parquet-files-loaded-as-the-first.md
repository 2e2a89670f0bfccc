# Parquet files that were joined loaded as the first one alone

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `LoadTest.joinedFilesOfParquetAreRefused`

**How it showed.** `cat 0.parquet 1.parquet 2.parquet | weft load t -` reported 1,000 rows of 3,000. It takes files whose pages have equal sizes, or a last one without rows.

**Cause.** Only the last footer is read, and its offsets count from the start of the whole. Nothing looked at what lay between the pages and that footer.

**Fix.** A load searches that gap for the end of one file before the start of another, in `JoinedFiles`. The gap's size alone would not do, since sound files have indexes, filters and padding there.

**Cost.** The client reads the gap once more. Attached folders were not searched [until later](attached-folder-read-joined-files-as-the-first.md).

**Second look.** Ordinary files of pyarrow, DuckDB, Polars and fastparquet load. A sound file is refused if its page index quotes binary values that are themselves joined files of Parquet; we leave that.
