# A column that was added under a view took its reader's old batches away

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, on 57363067
- **Reproduction:** none
- **Test:** `RightsTest.aChangeToATableUnderAViewTakesNoBatchesFromItsReader`

**How it showed.** A user had a model over another's view. The table under it gained a column, and the view was replaced with the same text. No right had changed, but `training_batch` said "Access Denied".

**Cause.** It came with [the second check of rights for batches](revoked-owner-listed-batches-by-dropping-a-view.md). To have the rights to a closed table asked for, that check left the table unfrozen. The frozen view no longer fitted it, and any error counted as a denial.

**Fix.** All tables stay frozen for that check, and the query names those whose rights are asked for all the same.

**Cost.** None.

**Second look.** A view's reader kept his batches and inputs after the table under it gained a column, lost one, was replaced, and was renamed and made again with other columns, and also after a backup was restored. After a `REVOKE`, batches stayed refused through a nested view, a view with `SECURITY INVOKER` and a table function, and came back with a new `GRANT`. He still lost them when the view's former author ceased to be an administrator, although another had taken the view over. That [is fixed](owner-lost-his-model-when-a-views-author-left.md).
