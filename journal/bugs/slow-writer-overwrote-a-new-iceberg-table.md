# A slow writer overwrote an Iceberg table that had been dropped and made again

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E19, which holds now
- **Test:** `OtherPeoplesFilesTest.aSlowWriterDoesNotOverwriteTheNextTableOfThatName`

**How it showed.** A `MERGE` and the `CREATE TABLE AS` that overtook it both succeeded, and the new table's rows were gone.

**Cause.** The new table's version had the file name of the old one's, so the connector took the table for unchanged.

**Fix.** The commit reads the version that it builds on again and compares the table's UUID, and checks that this version is the latest. It compares once more after publishing; if the table was dropped just then, it withdraws its version and reports an unknown outcome. A drop goes on until no version is left.

**Cost.** One listing and two readings of a version for each commit.

**Second look.** A commit was held at its last step on S3, where [it could still strike the next table](paused-commit-landed-on-the-next-table.md). That is fixed.
