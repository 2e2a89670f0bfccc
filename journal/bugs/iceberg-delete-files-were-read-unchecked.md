# A flipped bit in an Iceberg delete file brought a deleted row back and hid another

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.soIsOneThatSaysWhichRowsAreDeleted`

**How it showed.** By reading, and then in the test. A page of deleted positions that did not match its checksum was read without an error.

**Cause.** [The comparison of checksums](iceberg-pages-were-read-unchecked.md) covered only data files, and in those only what the statement selects. The connector also reads delete files, and the columns by whose values rows were deleted.

**Fix.** `DeleteFileCheck` checks each delete file of Parquet before a split that it applies to, and those columns count as read. Deletions by value were not run, since Weft's connector writes none.

**Cost.** A scan reads the footer and the first page headers of each such file once more, and pages with checksums twice. That was not timed. A delete file whose pages do not fit in memory is refused, as a data file is.

**Second look.** It was only read, for scans that select no column and for deletion vectors, whose checksum the connector compares itself. Nothing was found.
