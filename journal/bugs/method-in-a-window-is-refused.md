# `s.length()` is refused in a window's `ORDER BY`

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the latest fixes
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aWindowIsOrderedByAMethodOfAColumn`

**How it showed.** `rank() OVER (ORDER BY s.length())` fails with "Function 's.length' not registered". So does `j.k.bigint()` there, and both do in `MATCH_RECOGNIZE`. `t.s.length()` fails so in a select list too.

**Cause.** Such a call is parsed as a function with a long name. Trino's analyzer does not try it as a method anywhere in a window or a row pattern.

**Fix.** Only a row pattern is left out now (`MethodCallMends.isInPatternOfWindow`). The test failed, as a known bug, until then.

**What is left.** In a row pattern, whose columns are reached through its labels, and for `t.s.length()`, call a function, such as `length(s)`.
