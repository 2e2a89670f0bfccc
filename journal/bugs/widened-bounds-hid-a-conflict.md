# A change could miss a conflict with a row that only its column's wider type can hold

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent reading of bcc05fe3
- **Test:** `RacingChangesTest.aChangeFailsForAMatchingRowThatItsNarrowerTypeCannotTellApart`

**How it showed.** Only in that test. A `DELETE ... WHERE x > 1` runs on a `REAL`, the column becomes a `DOUBLE`, and another change writes a value just above 1. Both committed.

**Cause.** The rival's bounds were read in the statement's type, and so rounded to 1. Whole numbers and decimals were clamped to their old range, which `x <> 127` could miss alike.

**Fix.** The bounds of a column that was widened under a statement rule out none of its rivals' files.

**Cost.** Such a statement conflicts with more changes, though other columns' bounds still count.

**Seen to fail.** The test fails with the fix taken out.
