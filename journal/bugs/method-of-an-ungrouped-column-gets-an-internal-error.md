# `s.length()` got an internal error if `s` was not grouped

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aMethodOfAnUngroupedColumnIsRefusedAsSuch`, the script `answers/lookalikes.sql`

**How it showed.** `SELECT s.length(), count(*) FROM t GROUP BY g` rightly failed, but did not say why. So did such a call in a subquery.

**Cause.** The call is parsed as a function without arguments, so the check of the grouping keys did not see `s`.

**Fix.** `SyntaxMends` checks what stands before the method, and `MethodCallMends` counts it among the columns that a subquery uses.
