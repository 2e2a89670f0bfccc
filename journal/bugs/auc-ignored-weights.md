# The AUC ignored the rows' weights

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of 19a2af73 as a user
- **Reproduction:** none
- **Test:** `PublishingTest.theHeldOutLossAndTheAucGoByTheWeights`, `RankingTest`

**How it showed.** `evaluate` gave 0.582 where the weighted AUC was 0.725, beside measures that were all weighted.

**Cause.** Its bins counted rows, so that they would add up alike in any order.

**Fix.** Each bin has an exact sum of weights. Rows that weigh 1 are still only counted.

**Cost.** More memory for each bin.
