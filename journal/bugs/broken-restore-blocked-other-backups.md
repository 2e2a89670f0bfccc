# After a restore had broken off, the cluster refused every other backup for good

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E31, which holds now
- **Test:** `RestoreRulesTest.anyBackupCanFollowARestoreThatBrokeOff`, `MigrationTest.whatABrokenRestoreLeftInAnEmptyClusterGoes`

**How it showed.** Even with everything dropped, a newer backup was told that the cluster was not empty.

**Cause.** The broken restore left a mark that only the very same backup could clear.

**Fix.** A restore now [appears in one step](second-restore-overwrote-confirmed-rows.md), and begins by discarding what another has staged. If an earlier release left its mark, any backup is taken once nothing named is left, and the stray records go with the mark. The tables that such a restore had already shown must be dropped first, since they may have been written to.

**Cost.** None.

**Second look.** By reading: each step checks the lease, the emptiness and whose records are staged, so two restores cannot mix. Nothing was found.
