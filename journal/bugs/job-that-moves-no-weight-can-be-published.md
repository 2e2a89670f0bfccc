# A job that moves no weight can be published

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aRateThatMovesOnlyTheMomentsPublishesNothing`

**How it showed.** Adam at a rate of 1e-46 published the initial weights. A job after `decay_to = 0` had ended published those that it began with.

**Cause.** `Judgement.hasSameWeights` goes by the fingerprint, which includes the moments, and is asked only if the parent is untrained.

**What was tried.** Nothing yet.

**Until it is fixed.** Look at `learning_rate` in the model's versions.
