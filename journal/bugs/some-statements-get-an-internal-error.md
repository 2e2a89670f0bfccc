# A few unusual statements get an internal error

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** the outside check of 377fade0 (leads of M and O)
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.noneGetsAnInternalError`

**How it showed.** These do: a subquery in `VALUES`, `mod(x, 0)`, an HMAC with an empty key, `j.key` on a lambda's argument, `j.key.bigint()` with `GROUP BY AUTO`, `SET x = 1, X = 2`, and a cast of a map whose keys are maps.

**Cause.** Each is a fault of Trino's own.

**What was tried.** Nothing yet.

**Until it is fixed.** Write the statement another way.
