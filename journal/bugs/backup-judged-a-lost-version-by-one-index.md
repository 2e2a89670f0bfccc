# A backup judged a lost version by one index, and so deleted its last copy or failed

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of backups
- **Reproduction:** none
- **Test:** `LostDisksTest.aLostOldVersionStaysInATargetThatHasItsFilesWhateverTheIndexSays`

**How it showed.** An old version had lost every copy in the cluster. With the index cut, or another cluster's backup in between, the next backup left it out and expired its last copy. If the target had lost the files too, every backup failed. The outside script showed both without the fix, and the test was run only with it.

**Cause.** `BackupContents` asked whether the latest sound index named the version, and not whether the target had its files.

**Fix.** The version stays if the target has each file that it has lost, or all those of its record in the earlier backup. Only the latest sound index is searched for such a record.

**Cost.** None.
