# A few unusual statements got an internal error

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (leads of M and O), the checks of the promises (N71), and independent tests of SQL and of clients
- **Reproduction:** none
- **Test:** the script `answers/unusual.sql`

**How it showed.** These did: a subquery in `VALUES`, `(SELECT t.k)` beside two other subqueries, `mod(x, 0)`, an HMAC with an empty key, `j.key` on a lambda's argument, `j.key.bigint()` with `GROUP BY AUTO`, a cast of a map whose keys are maps, `SET x = 1, X = 2`, and a lambda where a constant must stand.

**Cause.** Each is a fault of Trino's own. `mod` was also declared never to fail, so a `try` around it was dropped.

**Fix.** [Mends](../../sql/trino/README.md#mended-faults) refuse the last two with a plain error, make `mod` fail as `%` does, and answer the others.

**Cost.** None.
