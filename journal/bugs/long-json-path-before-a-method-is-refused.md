# `t.j.a.bigint()` was refused

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aKeyOfJsonIsConvertedAfterATablesName`, the script `answers/lookalikes.sql`

**How it showed.** It failed with "Invalid function name", as did `j.a.b.bigint()`. `j.a.bigint()` worked.

**Cause.** While it looks for aggregates, Trino looks the whole path up as a function's name, and `FunctionResolver.toPath` refuses more than three parts.

**Fix.** `MethodCallMends` answers that such a name is no aggregate. One that is no path either still gets that error, when it is resolved.
