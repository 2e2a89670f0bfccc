# A promotion listed no change, though the label became its opposite

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (J301)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.aPromotionAndARestoreListWhatTheyChange`

**How it showed.** `PROMOTE` gave an empty list for another label, a lost feature and a lost holdout.

**Cause.** It listed only new classes and newly needed columns.

**Fix.** `DefinitionChanges` compares two definitions, for `PROMOTE`, `RESTORE VERSION` and the options of `REFIT`. The test fails on bcc05fe3.

**Cost.** `RESTORE VERSION` now returns a row.
