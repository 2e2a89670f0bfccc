# `s.length()` gets an internal error if `s` is not grouped

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aMethodOfAnUngroupedColumnIsRefusedAsSuch`

**How it showed.** `SELECT s.length(), count(*) FROM t GROUP BY g` rightly fails, but does not say why.

**Cause.** The call is parsed as a function without arguments, so the check of the grouping keys does not see `s`.

**Until it is fixed.** Group by it.
