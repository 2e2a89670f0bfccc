# A class that the fit's sample lacked started as a common one

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of [drawing before the join](../drawing-before-the-join.md), before its release
- **Reproduction:** none
- **Test:** `StagedSourcesTest.aClassThatTheSampleLacksStartsAsARareOne`

**How it showed.** With a label that was true in 3 of 2.4 million rows, the loss after ten iterations was 0.63, where a constant has 0.002.

**Cause.** The class was found, but with no rows. Such a class starts at half the share of the rarest other, which here was the only other. Nor was that one thinned.

**Fix.** It counts as one row of the sample.

**Cost.** None.
