# In a recursion, a column showed the next column's values

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O7)
- **Reproduction:** O7
- **Test:** `UsedTwiceTest.aRecursionKeepsRepeatedColumnsInTheirPlaces`, `RandomStatementsTest`

**How it showed.** With `SELECT id, id, pay` as its anchor, the second column held the pay.

**Cause.** The uses of a shared result were lined up by their marks' projections, and unrolling merges equal columns there.

**Fix.** The mark's filter lists the columns. See [the design](../one-result.md#telling-uses-apart).

**Cost.** None.
