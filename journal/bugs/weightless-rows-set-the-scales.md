# Rows of weight 0 set the label's scale

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** D204
- **Test:** `KnownAnswersTest.rowsOfNoWeightAreAsIfLeftOut`, `KnownAnswersTest.groupedRowsAreScaledAndLearnedAsTheirRowsAre`, `ScalingFitterTest.aWeightCountsAsCopiesInAnyPartsAndAnyUnits`

**How it showed.** With -9999 as the label of such rows, R² fell from 1.00 to -43, and the model was published.

**Cause.** Fitting checked the weights, and did not use them.

**Fix.** Means and scales are [weighted](../weights.md#fitting), and a row of weight 0 is left out everywhere but in `evaluate`'s counts.

**Cost.** Fitting a weighted source makes about three times the exact sums. A model that was fitted before keeps its scales.
