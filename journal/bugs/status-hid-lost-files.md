# `weft status` said that no copies were missing when all of a file's were

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B8, which holds now
- **Test:** `StoreNodeTest.theStatusCountsFilesWhoseHoldersOrWhoseGroupAreGone`, `LostDisksTest.aRestorePastALostVersionNamesTheGapInTheHistory`

**How it showed.** After both holders of a table had been replaced, the command exited with 0.

**Cause.** It added up only what present members lacked, and the store did not count files of a group that the catalog lacks.

**Fix.** The store counts both, and lost files too. `weft status` reads those totals from the new table `system.copy_groups`, and the metrics gain `lost_files`. A holder finds at most 200 more lost files in each round, so that number may take a while to reach its total; the missing copies and the exit code are right at once.

**Cost.** A new system table, and new fields in the store's status.

**Second look.** The counts were read for groups without holders, unknown groups and draining machines. Nothing was found.
