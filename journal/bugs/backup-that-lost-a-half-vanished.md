# A backup that had lost its list or its index vanished without a word

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `DamagedBackupsTest`

**How it showed.** It left `weft backups list`, and a restore without a date took the one before. The next backup deleted its other half, and the files that only it needed. A target that had lost its `weft-backups` mark took no more backups.

**Cause.** A half looked just like what an interrupted writer leaves.

**Fix.** A writer marks a date as open before it writes or deletes it, and takes the mark away once it is sure. A half without that mark is a damaged backup: it is listed as such, and nothing that it may need is deleted. A receipt for finished backups would not have covered those that exist already. A target with backups gets its own mark back.

**Cost.** Two more small requests for each backup and expiry. An interrupted writer may leave an empty mark for good. In a backup of format 3, [a lost index is still not noticed](broken-off-backup-of-format-3-blocked-restores.md).
