# A search passed over a lost latest version, and a worse trial took the model

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X4)
- **Reproduction:** X4
- **Test:** `SearchEndingTest.aLostLatestVersionIsComputedAgainAndBeatsTheTrial`, `SearchEndingTest.aLatestVersionThatCannotBeComputedAgainFailsTheSearch`

**How it showed.** A trial with a loss of 0.584 was published over 0.451, and a rejected trial gave the model its options. Nothing named the loss.

**Cause.** A latest version that was not whole was left out of the comparison, and having nothing to undo counted as a win.

**Fix.** The search starts a job of no iterations on the model, which computes the version again. It looks before its first round and before its verdict. If that job fails, or the search must end, the search fails and names the loss.

**Cost.** The time of the replay.
