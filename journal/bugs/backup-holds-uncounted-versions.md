# A backup held versions beyond keep_versions, with deleted rows

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (R5)
- **Reproduction:** R5, which holds now
- **Test:** `UndoTest.aBackupHoldsNoVersionBeyondThoseThatAreCounted`, `HistoryKeeperTest.aBackupHoldsJustTheVersionsThatKeepVersionsCountsNow`

**How it showed.** A table with `keep_versions = 1` was restored with 12 versions.

**Cause.** A backup took every version's record, and a whole page if its last version counted.

**Fix.** Records are filtered, and the first page is cut into the backup's index.

**Cost.** A page that is lost, or whose counted versions take over 512 kB packed, is still taken whole.
