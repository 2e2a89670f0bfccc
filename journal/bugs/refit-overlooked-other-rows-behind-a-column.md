# A refit that summed other rows was published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M303, N212)
- **Reproduction:** none
- **Test:** `VerdictsTest.aColumnThatIsMadeOfOtherRowsIsAChange`

**How it showed.** A refit that summed refunds for sales, or took the last row for the first, listed no change. Accuracy fell from 0.996 to 0.51.

**Cause.** A column counted as unchanged unless its formula differed, and that left out how rows are chosen and grouped.

**Fix.** [It is unchanged only by proof, or by its values in all rows](../measuring-a-night.md#a-refit). The test fails on bcc05fe3.

**Cost.** A refit whose query chooses other rows joins the two queries. One that moves the dates of a sum, or follows a new filter in a view, is no longer published. Two cases of `VerdictsTest` that expected that were changed.
