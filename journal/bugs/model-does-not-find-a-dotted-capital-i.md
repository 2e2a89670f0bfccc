# `CREATE MODEL` does not find a column whose name has an `İ`

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the checks of the promises (N71)
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aModelFindsAColumnWhoseNameGrowsWhenItIsLowered`, `UnusualStatementsTest.soDoAllItsOptionsAndStatements`

**How it showed.** It fails with "The model needs a column", for a label and for a feature that the query names.

**Cause.** The engine lowers some names and not others. A lowered `İ` is two characters, which `equalsIgnoreCase` does not match.

**Fix.** All that compares a model's columns asks `ColumnSpelling`, which lowers both names first, as the engine does. `İL` still finds `il`, as it did, unless there is a column `İl` too.
A first draft took a lowered `İ` for an `i`, and so could not tell those two columns apart.

**Cost.** None.
