# A recursion with an inner `WITH` repeated its first step

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O2)
- **Reproduction:** O2
- **Test:** `UsedTwiceTest.aQueryWithinAStepReadsThatStepsRows`, `RandomStatementsTest`

**How it showed.** The route A, B, C, D came back as A, B, B, B.

**Cause.** The copies of the inner query in all steps counted as uses of one query.

**Fix.** Two uses are the same only if they read the same queries. See [the design](../one-result.md#telling-uses-apart).

**Cost.** None.
