# A commit that was paused before its last step landed on the next Iceberg table of that name

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCommitToADroppedTableThatArrivesLateSparesTheNext`

**How it showed.** An `INSERT` was held at the request that publishes its version, while the table was dropped and made again. The old table's version would then hide the new table until its writer withdrew it. On S3 it was never withdrawn.

**Cause.** Nothing kept a new table out of a folder to which a commit could still arrive. And on S3 a missing version is reported as another kind of failure than in a shared folder, which the withdrawal did not know.

**Fix.** `ChangeMarkers` keeps an empty file in the folder from before a commit's first check until after its last step. A first version is refused while a marker of another table is there, and is checked for that again once published. The withdrawal knows both kinds of failure, and the hint for other readers is written only after it.

**Cost.** Each commit writes and deletes one more file. A gateway that dies in a commit leaves its marker, which does the table no harm, but must be deleted by hand before another table can follow it in that folder. The error names it.

**Second look.** Reading found no way past the markers for a commit to an existing table, but a creation withdrew its version without one, which is mended in [a file of its own](withdrawn-creation-deleted-the-next-table.md).

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
