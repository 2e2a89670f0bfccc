# reduce_agg failed beside a distinct aggregate

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/groups.sql`

**How it showed.** `SELECT count(DISTINCT n), reduce_agg(n, 0, (a, b) -> a + b, (a, b) -> a + b)` failed with "Unexpected expression".

**Cause.** A rule takes each argument of an aggregate for a column.

**Fix.** It skips aggregates with lambdas. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** It was run beside two distinct counts, with a key and a `FILTER`, and was right.
