# A refit overlooked some new formulas, and started afresh for some old ones

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of refits
- **Reproduction:** none
- **Test:** `VerdictsTest.formulasThatLookAlikeAreToldApart`, `VerdictsTest.aQueryThatOnlyChoosesOtherRowsOrWordsChangesNothing`, `VerdictsTest.aFormulaStaysWhenAUnionBelowItGainsABranch`

**How it showed.** A refit from `s = 'v1'` to `s = 'v2'`, or from `a / b` to `CAST(a AS double) / b`, listed no change and was published. One that joined a table by `USING` and lost some rows threw away the weights of the key, or said that the holdout was split anew.

**Cause.** Each is a gap in [the comparison of queries](refit-overlooks-what-its-query-derives-otherwise.md).

| Gap | Fix |
|---|---|
| The checksum of rows is a sum of their columns' checksums, so values that only change rows leave it as it is | Each row's hash is hashed again |
| A widening was no part of a formula, though it changes a division or a `TRY_CAST`. Nor were `IGNORE NULLS` and the operands of `IN (query)` | They are |
| New values were compared in the old type, which could round their fractions away | Whole numbers are compared in the new type |
| The key of `USING`, and the columns of `exclude_columns`, had formulas of their own | They have those of their origins |
| An operation above a union had one formula for all branches | It has one for each choice among its operands' formulas, up to 64 |

All were seen on a cluster. Of the tests, only the cases of a division and a `TRY_CAST` were seen failing.

**Cost.** None.
