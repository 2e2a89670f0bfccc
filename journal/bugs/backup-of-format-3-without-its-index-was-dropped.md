# A backup of format 3 that had lost its index was dropped without a word

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `DamagedBackupsTest.aBackupOfFormatThreeThatLosesItsIndexIsReportedAndKeptUntilThatIsBack`

**How it showed.** The backup was not listed, and a restore without `--date` took the one before it. The next backup deleted its list and its files, so putting the index back did not help.

**Cause.** Format 3 left a list alone also when a backup broke off, and [an earlier fix](broken-off-backup-of-format-3-blocked-restores.md) took every such list for that.

**Fix.** Nothing tells the two apart, so such a backup is treated in a way that suits both. It is listed with the doubt, and its files stay until it is older than all that are kept. It does not count towards `--keep`, and holds up no expiry.

**Cost.** If the last backup of 377fade0 broke off, a restore needs `--date` until a newer one is made. The error says so.
