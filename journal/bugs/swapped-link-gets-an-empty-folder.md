# A link that was swapped in while a node made a folder could get an empty folder made outside the catalog

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `LakeFolderTest.aLinkThatIsSwappedInDuringAWriteGetsNoFolder`, `LakeFolderTest.aLinkThatIsSwappedInDuringACommitGetsNoFile`

**How it showed.** The test opens a table's folder, replaces it by a link, and lets the write go on. The folder `data` appeared where the link led.

**Cause.** Java can make a folder only by its path. The same holds for the hard link by which a commit publishes its file, so by reading a swap between that call's two lookups could put a version of a table outside.

**Fix.** `FolderDescriptor` opens each folder of the path with `openat`, refusing links, and calls `mkdirat` or `linkat` there. A write whose folder has been swapped now fails, which the test allows; what it asserts is unchanged. The second test was seen to fail with the link made by its path again. The flags for Arm and POWER processors were not run.

**Cost.** Making a folder and publishing a file each open the path once more. Writing to an attached folder needs Linux, as Weft does anyway.

**Second look.** By reading, each descriptor is closed also when a call fails, the flags are those of Linux on x86, Arm and POWER, and the umask applies as before. A file system without hard links fails a commit, as it did before.
