# A whole restore destroyed all dropped tables

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (R1)
- **Reproduction:** R1, which holds now
- **Test:** `UndoTest.aWholeRestoreLeavesTheDroppedTablesWithTheirVersions`, `RestoreRulesTest.neitherTheHistoryNorAWriteOfADroppedTableJoinsARestoredOneOfItsId`

**How it showed.** An operator dropped all tables, restored last night's backup, and could not bring back today's rows.

**Cause.** Restored tables may have the ids of dropped ones, so the restore purged them all.

**Fix.** A dropped table whose id is in the backup takes a new one, with its history. The restore replaces all users and grants, so only administrators can bring these tables back.
