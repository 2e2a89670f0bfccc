# The variance of numbers beyond 1e154 is NaN

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Found by:** the outside check of 377fade0 (a lead of O)
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.equalNumbersDoNotVaryHoweverLarge`

**How it showed.** `stddev` of 1e200 and 1e200 is NaN over a table, and 0 over `VALUES`.

**Cause.** Trino squares the mean when it merges a state into an empty one. The exact version, in `Moments`, sums squares.

**What was tried.** Nothing yet.

**Until it is fixed.** Scale such numbers down first.
