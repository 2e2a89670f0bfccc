# An attached file on a mount was read in silence after one of its size and time had replaced it

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `UnreplacedReadsTest`, `AttachedSourcesTest.aJobNoticesAFileOnAMountThatIsReplacedByOneOfItsSizeAndTime`

**How it showed.** By reading. A job's later scans read the new file, and a statement could take a footer from one file and pages from the other.

**Cause.** A file without an ETag was known by its size and a time that any program can set.

**Fix.** [Its time of change and its inode](../replaced-files.md) serve as its ETag.

**Cost.** A change of a file's owner, mode or links fails what is reading it.
