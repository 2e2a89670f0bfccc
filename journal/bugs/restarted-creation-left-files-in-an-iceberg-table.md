# A creation of an Iceberg table that was restarted left its first attempt's files in the folder

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCreationLeavesNoFileOfAnAttemptThatBrokeOff`, `AttachedCatalogsTest.aCopyToS3OutlivesAWorker`

**How it showed.** The second test failed twice on a busy machine. The table had its 1,500,000 rows, but a program that read every file in the folder saw 2,625,000.

**Cause.** The connector removes a failed attempt's files only for writers that are still running. By the count, the three other nodes had finished theirs before the worker's death was noticed.

**Fix.** Right before its commit, a creation deletes the files that bear its statement's id and are not among those to commit. That test meets the case only by its timing, so the first one plants such a file. It fails with the deletion taken out.
A restarted `INSERT` can still leave files that the table does not name. Iceberg's readers ignore them, and `remove_orphan_files` deletes them.

**Cost.** One more listing of the new table's folder.

**Second look.** By reading, only files with the statement's own id are deleted, and the commit then checks that all which it names are there. Nothing was found.
A second reader added that an attempt which comes second is refused, and that the files of a replaced table bear another id.
