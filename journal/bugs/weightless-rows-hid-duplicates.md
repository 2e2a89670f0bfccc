# Rows of weight 0 hid duplicates from the holdout, so noise was published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying weights and duplicates together, before either was released
- **Test:** `HoldoutTest.rowsOfNoWeightDoNotHideDuplicates`

**How it showed.** Noise in ten copies was published once each row also had a copy of weight 0 with the other label.

**Cause.** The fit left rows of weight 0 out, but the sample that tells duplicates from separate observations did not. Its labels seemed to vary, so the copies were divided.

**Fix.** Both ask `ColumnRoles.isWeightless`.

**Cost.** None.
