# Among over 8,192 values, one that only held-out ids have was scored with random weights

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a second reading of [an earlier fix](categories-of-held-out-ids-kept-random-weights.md) (N24)
- **Reproduction:** none
- **Test:** `VerdictsTest.soIsSuchATermAmongMoreThanASurveyCounts`

**How it showed.** The towns of held-out shops, in a bag of many terms, each moved the prediction, though no batch had fed them.

**Cause.** A query finds the common values of so wide a column, and SQL could not tell the sides of a holdout.

**Fix.** `SideFunctions` lets it, and the query leaves the held-out ids out.

Two things are still fitted to all rows, as the manual of 377fade0 said of everything. The label must be: a class or an amount that the encoding lacked would drop its held-out rows from the loss, and so flatter the model.
Without an `id`, rows are held out one by one, so a value of the five rows that an input needs is wholly held out once in 100,000 times at a share of 0.1.

**Cost.** A hash for each row of that query. The share of such a column's values that are known is taken from the training rows.
