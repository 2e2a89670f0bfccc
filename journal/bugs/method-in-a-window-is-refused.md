# `s.length()` is refused in a window's `ORDER BY`

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of the latest fixes
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aWindowIsOrderedByAMethodOfAColumn`

**How it showed.** `rank() OVER (ORDER BY s.length())` fails with "Function 's.length' not registered". So does `j.k.bigint()` there, and both do in `MATCH_RECOGNIZE`. `t.s.length()` fails so in a select list too.

**Cause.** Such a call is parsed as a function with a long name, and is here looked up only as that. Where Trino does so was not traced.

**What was tried.** Nothing yet.

**Until it is fixed.** Call a function, such as `length(s)` or `json_extract_scalar`.
