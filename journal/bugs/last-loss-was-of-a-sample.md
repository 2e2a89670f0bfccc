# A job that ended between checks reported a sample's loss

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (J304)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.aJobThatEndsBetweenChecksReportsTheLossOfAllRowsIfItIsAskedTo`

**How it showed.** With `holdout_rows = 0`, `holdout_loss` was 0.381 for a true 0.358.

**Cause.** The end of a job stored only the loss on the rows that it keeps.

**Fix.** It also stores the loss on all rows, and reports that. The test fails on bcc05fe3.

**Cost.** One more scan where nothing is published yet.
