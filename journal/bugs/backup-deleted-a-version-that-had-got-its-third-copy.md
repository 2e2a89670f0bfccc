# A backup deleted the last copy of a lost version, if that had got its third copy since the backup before

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none; the outside check found it by reading
- **Test:** `LostDisksTest.aLostVersionStaysInABackupFromBeforeItsThirdCopy`

**How it showed.** A version without a tag is backed up, gets its third copy, and then loses all three. The next backup to the same folder said that it leaves the version out, and deleted it there. The test fails at that message without the fix.

**Cause.** A lost version stays in a backup that has it, but was looked for by its present files. A third copy writes a version again, to other files. So does computing it again.

**Fix.** If the earlier backup has a record of the same version, with the same fingerprint and time of commit, the new one takes that record over, and with it the files. A lost version that is the latest or has a tag still fails the backup, which leaves the earlier one whole.
Such a backup was restored once, and had the version's weights. The test only looks for its files, which saves it a second cluster.

**Cost.** None.

**Second look.** Read: the record that is taken over brings its own files, later backups keep it in the same way, and a restore has a default for a copy group that is gone. Nothing was found.
