# The real amounts in a column of zeros were taken for wild

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** comparing with scikit-learn on tables like insurance claims, before the rule for wild values was released
- **Reproduction:** none
- **Test:** `ScalingFitterTest.oneSmallAmountAmongZerosDoesNotMakeTheLargeOnesWild`

**How it showed.** Of 400 labels, one was 15, six were from 30,000 to 120,000, and the rest were 0. The six were skipped, and the mean prediction was 0.04 for a mean
label of 970. As a feature, such a column was held constant.

**Cause.** `TameNumbers` measured the gap against the range of the rest, which the single small amount had set.

**Fix.** Each wild value needs five others that differ from the mode, and a code needs enough of those to learn from.

**Cost.** A mistake among very few amounts is trained on.
