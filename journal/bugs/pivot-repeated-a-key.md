# `PIVOT` gave a key once for each grouping set that had it

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3
- **Test:** the script `answers/rules.sql`

**How it showed.** `GROUPING SETS ((a, b), (a))` gave the columns a, b and a, so `a` could not be named.

**Cause.** The columns were made from all mentions in the `GROUP BY`.

**Fix.** Each key is given once. The test's statements gave the wrong answer on bcc05fe3.

**Cost.** A stored view over such a `PIVOT` that takes its columns by their places is stale.
