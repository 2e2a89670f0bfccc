# After an upgrade, a backup that had broken off blocked restores and expiry

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `DamagedBackupsTest.aBackupOfFormatThreeThatBrokeOffBlocksNoOtherAndExpiresInItsTurn`

**How it showed.** A gateway of 377fade0 was killed between a backup's list and its index. After the upgrade, `weft restore` and `weft backups check` failed with "is missing", and `--keep 2` expired nothing. No release had this bug.

**Cause.** A half without an open mark counted as damage, and format 3 wrote no such marks.

**Fix.** A backup's name now ends with its format. A list of format 3 without an index holds up no expiry, and no restore of another backup.

**Cost.** A backup of format 3 that [loses its index](backup-of-format-3-without-its-index-was-dropped.md) looks the same, so while it is the newest, a restore needs `--date`. One that loses its list is reported.
