# A rare class beside a thinned one was too low

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H303, N209)
- **Test:** `RareRowsTest.aRareClassBesideAThinnedAndACommonOneIsPredictedAtItsRate`

**How it showed.** A class of 0.12% beside one of 75% got 0.58 to 0.82 of its rate. A lone rare class was 6% too low on average.

**Cause.** Only models that were not drawn by class were calibrated. The others were to get a lower rate, but only if all their smaller classes together were rare.

**Fix.** Both kinds are calibrated. [Rare rows](../rare-rows.md) has the figures. A class that becomes rare later still needs a refit, and a model without an average has no calibration. The test fails on bcc05fe3.

**Cost.** A second forward pass, for models with under four rows of some class in a batch.
