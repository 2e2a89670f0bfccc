# A Parquet file that was put back into the folder that Weft wrote it for was passed over, and later deleted

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aFileThatReturnsToALaterTableOfItsFolderIsNotPassedOver`

**How it showed.** A table's file was saved, the table was dropped and made again, and the file was put back. Its rows were not read, and there was no error. By reading, the next `DROP TABLE` or `CREATE TABLE AS` in that folder deleted it.

**Cause.** By its name and its place, the file is exactly what a statement leaves whose gateway has died.

**Fix.** A file counts as a leftover only on evidence, which `UnfinishedWrites` keeps: its write has an empty marker in the folder, or is the one that the manifest commits. The marker is made before a write's first file and removed after its commit. That of a failed write stays until the table is dropped, so a file that a paused node finishes late is still passed over, which `OtherPeoplesFilesTest.aFileThatAFailedWriteFinishesLateIsNeverRead` checks. Any other such file makes reading, `DROP TABLE` and `CREATE TABLE AS` fail with its name. A drop marks the table's own write while it deletes, so if its gateway dies just then, that table's files count as leftovers until the folder's next drop.

**Cost.** The folder gains empty files named `_weft_unfinished-...`, one of which stays for each failed write. Each written file costs one more lookup, and a drop needs room for one empty file. A file that a paused node finishes only after the next drop gives an error until it is deleted.

**Second look.** By reading, each file's marker is made before the file, and a marker that is deleted too early leads to an error that names the file, not to its deletion. Nothing was found.
