# A slow writer overwrote an Iceberg table that had been dropped and made again

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Reproduction:** E19, which holds now
- **Test:** `OtherPeoplesFilesTest.aSlowWriterDoesNotOverwriteTheNextTableOfThatName`

**How it showed.** A `MERGE` and the `CREATE TABLE AS` that overtook it both succeeded, and the new table's rows were gone.

**Cause.** The new table's version had the file name of the old one's, so the connector took the table for unchanged.

**Fix.** The commit reads the version that it builds on again and compares the table's UUID, and checks that this version is the latest. It compares once more after publishing; if the table was dropped just then, it withdraws its version and reports an unknown outcome. A drop goes on until no version is left. A folder offers no lock, so one gap remains by reading: a gateway that is paused between its check and its publishing for a whole drop and creation leaves its version on the new table until it withdraws it, and for good if it dies in that instant. The test holds the statement's source, and does not reach these instants.

**Cost.** One listing and two readings of a version for each commit.
