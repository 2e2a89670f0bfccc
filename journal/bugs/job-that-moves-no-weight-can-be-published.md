# A job that moves no weight can be published

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aRateThatMovesOnlyTheMomentsPublishesNothing`, `VerdictsTest.aJobAfterTheRateHasDecayedToNothingIsWithheld`

**How it showed.** Adam at a rate of 1e-46 published the initial weights. A job after `decay_to = 0` had ended published those that it began with.

**Cause.** `Judgement.hasSameWeights` goes by the fingerprint, which includes the moments, and is asked only if the parent is untrained.

**Fix.** A version records a second fingerprint, of its matrices without the optimizer's moments and pending steps. It is summed from the same hashes, so it takes no further pass. Each checkpoint notes whether it has changed since the job began,
and a result for which it has not is not published. That now holds for programs with `MINIMIZE` too.
Such a job does not by itself make scoring refuse the latest version. A first fix did, and `ExchangeTest` showed that this would stop a production whose weights had not changed.

**Cost.** About 30 bytes in each version's record. Keyed tables store their moments in their rows and do not count, so a program of the user's own that has any, or has state named like the optimizer's, is judged as before. So is the first checkpoint after a version of an earlier release.
An average of the weights that still closes in on the live ones counts as moving, since its predictions do.
