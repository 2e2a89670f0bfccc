# A model with class weights was published and stopped by a loss without them

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of 19a2af73 as a user
- **Reproduction:** none
- **Test:** `PublishingTest.withClassWeightsEachNightIsJudgedByTheWeightedLossOfAllItsRows`, `PublishingTest.theHeldOutLossAndTheAucGoByTheWeights`

**How it showed.** In ten nights, four versions with a better weighted loss were withheld, and one that was 3% worse was published.

**Cause.** The held-out loss counted rows by their `sample_weight` alone. With `holdout_rows = 0`, the comparison also went by a sample, whose weighted loss was 0.54 where that of all rows was 0.61.

**Fix.** Rows count as they do in training, and with `holdout_rows = 0` the comparison scans them all. Stored losses are of the other kind, so such a model's versions are always scored anew, and the migration makes its next check the best so far (`JobsTest.afterTheMigrationAWeightedLossIsNotComparedWithAnUnweightedOne`).

**Cost.** Up to two more scorings at the end of such a job, and up to four more scans with `holdout_rows = 0`.
