# A scan mixed two versions of a file where S3 gives all files one ETag

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E312)
- **Test:** `UnreplacedReadsTest.aWriteAfterAListingHasAnotherTimeWhereOnlySecondsAreKept`

**How it showed.** A file that was written just before the listing, and replaced by one of its length within the second, gave rows of both.

**Cause.** Any tag spared the wait for the store's clock to tick, although nothing shows whether a tag follows the contents.

**Fix.** The wait is made whatever the tag. Sparing files that look old would compare two machines' clocks, which [failed before](../replaced-files.md). The test was seen to fail with the fix taken out.

**Cost.** On S3, a gateway's first read of a changed folder of Parquet waits two seconds. Iceberg tables do not.
