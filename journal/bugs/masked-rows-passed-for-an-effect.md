# With a few heavy rows, a right model was withheld as a constant

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** [a second reader of drawing by class](../drawing-by-class.md#what-a-second-reader-tried), before any release had it
- **Test:** `KnownAnswersTest.aFewHeavyRowsOnEachSideAreNoPlainEffect`, `ThinnedBatchesTest.theSampleOfRecentRowsHasTheClassesInTheSharesOfTheirRows`

**How it showed.** Twelve rows of 30,000 held 89% of the weight, and the true probabilities were 0.891 and 0.894. A model that predicted 0.889 and 0.895 was withheld, since "the label plainly depends on the inputs". It depended on the seed, and did not happen with `mask_rate = 0`.

**Cause.** The check read its rows as training does, with 2% of the categories masked. The masked rows seldom included a heavy one, so the input `(other)` seemed to move the label's mean.
We first blamed the check's sample, which took the thinned classes in the shares of their portions and gave each row its whole weight. That was wrong too, but this table was small enough to be taken whole.

**Fix.** The sample masks nothing, and takes the classes in the shares of their rows.

**Cost.** None.
