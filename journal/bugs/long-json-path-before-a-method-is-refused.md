# `t.j.a.bigint()` is refused

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.aKeyOfJsonIsConvertedAfterATablesName`

**How it showed.** It fails with "Invalid function name", as does `j.a.b.bigint()`. `j.a.bigint()` works.

**Cause.** Trino looks the whole path up as a function's name, and `FunctionResolver.toPath` refuses more than three parts.

**Until it is fixed.** Write `(t.j.a).bigint()`.
