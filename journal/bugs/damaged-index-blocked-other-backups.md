# One damaged index blocked the other backups

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y3)
- **Reproduction:** none
- **Test:** `DamagedBackupsTest.damageBlocksNoOtherBackupAndLetsNothingBeDeleted`

**How it showed.** With one bit flipped in the newest index, an older backup could not be listed, checked or restored.

**Cause.** Each newer index was opened only to learn its time, and a writer needed every list.

**Fix.** A backup is chosen by the time in its name, and a damaged one is listed as such. New backups go on. Nothing expires while a kept one is damaged.

**Cost.** Expiry reads every kept index.
