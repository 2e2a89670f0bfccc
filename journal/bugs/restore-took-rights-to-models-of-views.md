# After a restore, analysts could no longer see the inputs of models that read a view

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E28, which holds now
- **Test:** `RightsTest.aRestoreLeavesEveryoneTheRightsThatTheyHad`

**How it showed.** `m.inputs`, `CLONE` and the like were refused to all but the owner and administrators, and no grant helped.

**Cause.** A view's age was the revision of its record, which a restore renews, so every view counted as newer than every model.

**Fix.** A backup writes each view's age into its rights, and a restore shifts that below zero with the others (`ContentAge`). A view that was replaced before the backup, or is after the restore, still counts as newer. Backups of earlier releases do not say whether a view was replaced, so for those the refusal stays until the model is created again.

**Cost.** The record of an object's rights has a new field, `contentSince`.

**Second look.** By reading: a rename, a replacement and a second restore each keep the order of ages. What remains for earlier releases' backups is [an open bug](old-backups-change-who-sees-inputs.md).
