# Iterations that moved no weight published the initial ones

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T12, S5)
- **Reproduction:** T12, S5
- **Test:** `VerdictsTest.anIterationThatMovesNoWeightPublishesNothing`, `VerdictsTest.aCommonFactorInTheWeightsChangesNothing`

**How it showed.** With `provisional_update`, version 1 was published and predicted as version 0. So was version 50 with sample weights near `exp(-110)` or `exp(86)`.

**Cause.** Only the number 0 counted as untrained. Such weights, or their sum, do not fit a float, so every row's share was 0.

**Fix.** A version stays untrained after half a step, and a standard network's with a rate of 0 or an unchanged fingerprint. Weights beyond 2^48 either way are scaled by a fitted power of two. A job fails if no row has weight, or if weights have grown too large to add.

**Cost.** A model that was created with such weights needs a `REFIT`.
