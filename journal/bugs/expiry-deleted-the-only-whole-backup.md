# `weft backups expire` deleted the only whole backup when the kept one had lost a file

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `DamagedBackupsTest.anExpiryLeavesABackupThatHasAllItsFiles`

**How it showed.** Of two backups the newer lacked a file. `--keep 1` reported success, and no backup could be restored any more.

**Cause.** An expiry checked the lists and indexes of those that it kept, but not their files.

**Fix.** It refuses unless one that it keeps has all its files, by the listing that it has already. Damage inside a file shows only in `weft backups check`.

**Cost.** None.
