# Noise was published once rows had 40 copies

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M305)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.heldOutRowsWhoseCopiesWereTrainedOnAreNoEvidence`, `MeasuredNightsTest.copiesThatAreSeparateObservationsAreEvidence`

**How it showed.** A model of random labels had a held-out loss of 0.1.

**Cause.** Only a row's first 32 copies stay on one side, and no job looked how many lay beyond.

**Fix.** [Each job counts them, and the result must gain more than they could give](../measuring-a-night.md#copies-on-both-sides). The first test fails on bcc05fe3.

**Cost.** None. `holdout_loss` itself still includes those rows.
