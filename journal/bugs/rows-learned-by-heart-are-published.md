# Without a holdout, a result that has only learned its rows by heart is published

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Found by:** the developer who mended [diverged nights](diverged-night-was-published-without-a-holdout.md)
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.aResultThatHasOnlyLearnedItsRowsByHeartIsWithheldWithoutHeldOutRows`
- **Known issue:** Without a `holdout`, a result that has only learned its rows by heart is published, though it may be far worse than a constant on new rows. Give a model that is published unseen a `holdout`.

**How it showed.** After 200 iterations on 200 tosses of a coin, with 40 features and default options, the result was published. Its loss on new rows was 2.43, and a constant's is 0.69.

**Cause.** Such a job is judged by its training losses, which are low.

**What was tried.** Nothing was built. [A holdout by default](../measuring-a-night.md#without-held-out-rows) would show it, but changes the rows of every new model.
