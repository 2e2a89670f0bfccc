# `s.length()` of a lambda's argument or of a result's column was that of the table's column

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, beside a bug of the same cause
- **Reproduction:** none
- **Test:** the script `answers/lookalikes.sql`

**How it showed.** `SELECT k AS s, s.length() FROM t ORDER BY s.length()` sorted by the table's `s`, and not by `k`. So did `j.key.bigint()`. With `GROUP BY s.length()`, `transform(a, s -> s.length())` gave the key for every element.

**Cause.** Such a call is parsed as a function with a long name. Trino computes equal expressions once, and compared only the names.

**Fix.** The comparison also asks which column stands before the method (`MethodCallMends.columnBehind`). A column of the result that only repeats one of the source counts as that, or `SELECT DISTINCT s, s.length() ... ORDER BY s.length()` would now be refused.
