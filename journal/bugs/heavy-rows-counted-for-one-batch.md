# Uneven weights biased a model

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** D202
- **Test:** `KnownAnswersTest.aFewHeavyRowsCountInFull`, `KnownAnswersTest.aRareClassGetsItsWeightedProbability`

**How it showed.** Rows grouped with their count as `sample_weight` predicted 48.3 for 15.0, and a balanced rare class got a probability of 0.19 for 0.47.

**Cause.** Each batch was divided by its own weights, so no row counted for more than one batch.

**Fix.** The loss is divided by the mean weight of all the job's rows. [The journal](../weights.md) has the options. D202 had [a second cause](muon-undercounts-a-few-heavy-rows.md).

**Cost.** An exact addition for each row of a weighted source in each scan, and a training loss that varies more from batch to batch.
