# CREATE TABLE AS was confirmed though the drop of another table of that name deleted its files

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCreationOfAFolderOfParquetFailsIfARivalHasComeAndGone`, `OtherPeoplesFilesTest.aCreationIsNotConfirmedIfAnotherProgramDeletesItsFiles`

**How it showed.** Two statements created one table, and the winner's was dropped while the other was about to commit. The other then succeeded, without its files. That held for Iceberg and for a folder of Parquet, whether the drop had ended or was still under way.

**Cause.** A drop deletes the files that no version or manifest names, and a creation looked for its files only before it committed.

**Fix.** A creation looks again after its commit, and withdraws the commit if a file is gone. That alone would miss deletions that come later still. So in a folder of Parquet a drop deletes such files before the manifest, while nobody else can commit. In Iceberg, where an `INSERT` could, a drop has a marker of `ChangeMarkers`, and no creation is confirmed while that is there.

**Cost.** A new table's files are looked up twice. A creation that is withdrawn reports an unknown outcome. Dropping an Iceberg table needs room for one empty file. A gateway that dies between publishing such a commit and withdrawing it leaves a table that was never confirmed and that lacks files, which is [an open bug](unconfirmed-table-outlives-its-gateway.md).

**Second look.** The withdrawal of an Iceberg creation could itself [delete the next table](withdrawn-creation-deleted-the-next-table.md), which a test showed and which is mended, while by reading that of a Parquet folder cannot, since a table that lacks a listed file cannot be dropped. That reading overlooked [a drop that is already under way](slow-withdrawal-took-the-next-folders-manifest.md).

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
