# Sound files were refused

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W17)
- **Reproduction:** W17
- **Test:** `LoadTest.filesOfCsvMayHaveTheirColumnsInAnyOrderAndOfAnyName`, `LoadTest.aTornFirstLineAndAMissingValueAreSetAside`, `LoadTest.zstdMayBeginWithAFrameToSkip`

**How it showed.** A load refused CSV that begins with `PAR1`, CSV files with their columns in two orders, and what `pzstd` writes. `--max-bad-rows` did not set aside a torn first line of JSON, or a NULL for a `NOT NULL` column.

**Cause.** The format was told from too few bytes, all files shared one header, and NULLs were left to `INSERT`.

**Fix.** Parquet must also be binary. Each uploaded file names its header. A file that begins with no whole value but goes on as JSON Lines is read by lines. The reader knows which columns need a value.

**Cost.** The protocol of uploads is at version 3, so `weft load` must be of the gateway's release.

**Second look.** None yet.
