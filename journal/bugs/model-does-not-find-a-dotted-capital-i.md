# `CREATE MODEL` does not find a column whose name has an `İ`

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** the checks of the promises (N71)
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aModelFindsAColumnWhoseNameGrowsWhenItIsLowered`

**How it showed.** It fails with "The model needs a column", for a label and for a feature that the query names.

**Cause.** The engine lowers some names and not others. A lowered `İ` is two characters, which `equalsIgnoreCase` does not match.

**What was tried.** One comparison that lowers both names first, in about twenty classes, made labels, features, `embed` and `TRANSFORM` work. It has yet to be brought in.

**Until it is fixed.** Give the column another name, with `AS`.
