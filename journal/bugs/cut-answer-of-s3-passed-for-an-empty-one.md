# An answer of S3 that broke off passed for an empty one, and a backup deleted the earlier backups' files

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** R7 and R8, which hold now
- **Test:** `S3TargetTest.aPageThatBreaksOffIsAskedForAgain`, `S3TargetTest.aDownloadThatBreaksOffGoesOnWhereItWas`, `StoreFaultsTest.aCommandLeavesEachBackupWhole`

**How it showed.** A connection ended within the headers of a listing. A backup then found no earlier ones, deleted their files and succeeded. A folder of Parquet gave 2,000 of its 3,000 rows. A cut download failed a restore, or had a sound index called damaged.

**Cause.** The HTTP library takes the end of a connection for the end of the headers. The SDK parses no body as a page without entries or a successor, and as an empty file. It repeats no request whose body breaks.

**Fix.** `WholeAnswers` sees every answer of every client of S3. A page must say that it is the last or name the next, a download must mark its end, and any other document is read whole. Otherwise the request is repeated. A backup's download asks for the rest of the same object if its connection breaks.

**Cost.** A server that sends a file with neither a length nor chunks is refused.
