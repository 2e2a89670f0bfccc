# A former member's notice refused every backup that needed one of its files

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the store's simulation
- **Reproduction:** none
- **Test:** `ArchiveWriterTest.aNoticeThatStaysHindersNoBackupUnlessBothNamesOfAFileAreInDanger`

**How it showed.** A gateway died while it deleted files from a target, and was replaced. After an `UNDROP`, backups failed until an operator deleted its notice.

**Cause.** Nobody can tell that such a writer is not merely paused, so the names in its notice are never safe again.

**Fix.** The file is saved under a spare name. The notice itself stays: dropping it would let a paused writer delete a file of a confirmed backup, since S3 can fence no deletion. A backup is refused only if two lost writers endanger both names.

**Cost.** Such a file is written again.
