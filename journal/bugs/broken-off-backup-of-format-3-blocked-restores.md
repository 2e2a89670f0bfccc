# After an upgrade, a backup that had broken off blocked restores and expiry

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `DamagedBackupsTest.aBackupOfFormatThreeThatBrokeOffIsNoDamage`

**How it showed.** A gateway of 377fade0 was killed between a backup's list and its index. After the upgrade, `weft restore` and `weft backups check` failed with "is missing", and `--keep 2` expired nothing. No release had this bug.

**Cause.** A half without an open mark counted as damage, and format 3 wrote no such marks.

**Fix.** A backup's name now ends with its format. A list of format 3 without an index is unfinished, as its writer meant it.

**Cost.** A backup of format 3 that loses its index looks the same, so it is dropped without a word, as 377fade0 drops it. One that loses its list is reported.
