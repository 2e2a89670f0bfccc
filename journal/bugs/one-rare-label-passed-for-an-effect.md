# A rare label in a small category passed for an effect, and an honest constant was withheld

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying the check for a constant on noise, before it was released
- **Test:** `KnownAnswersTest.aFewRareLabelsInASmallCategoryAreNoPlainEffect`

**How it showed.** With a label of 0.3% that depended on nothing, and categories of very different sizes, one constant of three was withheld as ignoring its inputs.

**Cause.** The check took an effect to be normally distributed. Two rare labels among 49 rows lie eight standard errors out, although chance gives that to one table in thirty.

**Fix.** The threshold has the first term of Cornish and Fisher's expansion, for the label's skew. In a category it comes to about four rare labels more.

**Cost.** Two more sums for each input, in a check that few jobs reach.
