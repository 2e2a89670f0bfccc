# Bloom filters on 200 columns made tiny files that no merge took

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (I306)
- **Test:** `BloomFiltersTest.moreFiltersThanAWriterCanHoldAreRefused`

**How it showed.** 50,000 rows became 52 files, each filter cost 8.7 bytes a row, and `optimize` left them.

**Cause.** The filters alone exceeded a writer's memory, so it ended its file after each page and called it full.

**Fix.** A table may name 64 such columns. One of an earlier release that names more gets filters for its first 64. Parquet's line in the log for each filter is gone too.

**Cost.** A `CREATE TABLE` that names more is refused. The tiny files that exist stay until their table is copied.

**Seen to fail.** The test fails on bcc05fe3.
