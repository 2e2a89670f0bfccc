# Drift did not see an array go dead or swing further

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M314)
- **Test:** `MovingDataTest.driftSeesEachElementOfAnArrayAndIsNullWhereItDidNotMeasure`

**How it showed.** `drift` said false for elements that had swung about 0, and were now all 0 or swung ten times as far.

**Cause.** Only their means and gaps were compared.

**Fix.** A fit records each element's variance, which is compared too. What chance can do follows from the element's bounds, so heavy tails give no alarm. A stored model has no such record, and answers NULL unless a mean or the gaps have drifted. The test fails on bcc05fe3.

**Cost.** A float for each element. It takes about a thousand rows to show a dead element of normal numbers. A map's amounts still go by their means.
