# `thresholds` and `calibration_error` dropped the rows of unknown classes

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T10)
- **Reproduction:** T10
- **Test:** `MovingDataTest.aClaimForARowOfAnUnknownClassIsWrong`

**How it showed.** With a third of the rows in a new class, the precision at 0.9 was given as 1.000, where the predictions had 0.667.

**Cause.** Such a row left the metrics before its claim was added.

**Fix.** Its claim counts as wrong.

**Cost.** None.
