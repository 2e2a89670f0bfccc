# An attached file that was replaced within its second was read in silence

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** a second reader of [the limits of tables](../honest-limits-of-tables.md)
- **Reproduction:** none
- **Test:** `DamagedTablesTest.aFileOnS3ThatIsReplacedWithinItsSecondFailsTheStatement`, `UnreplacedReadsTest`

**How it showed.** By reading. A statement could take a footer from one file and pages from its replacement, if both had one length.

**Cause.** A file was known by its length and its time, which S3 and some file systems keep to the second. Trino's file system drops S3's ETag.

**Fix.** An interceptor of the S3 client notes each listed ETag. It goes into the split, the job's pin and the key of the remembered columns, and every answer to a read must have it.
Without an ETag, a listing that has a file under ten seconds old waits for one tick of that file's clock: two seconds, or 20 ms where a file system keeps fractions. All reads come after that, so any later write changes the time.

**What we did not do.** `If-Match` would leave the check to the server, and some ignore it. An inode misses a write in place, a time of change is as coarse as the other, and both can differ between two mounts of one share.

The first version also remembered the columns of a young file without an ETag, and so missed a replacement that kept its time. `OtherPeoplesFilesTest.aColumnThatOnlyOneOfManyFilesHasIsSeen` showed that, and such a footer is read each time again.

**Cost.** No further request. A job on S3 no longer waits a second for fresh files. A query waits for them on a store with whole seconds and no ETag.
