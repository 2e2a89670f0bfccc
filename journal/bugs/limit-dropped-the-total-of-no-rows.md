# Under a LIMIT, a ROLLUP of no rows lost its total

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/groups.sql`

**How it showed.** `SELECT a FROM nothing GROUP BY ROLLUP (a) LIMIT 5` gave no row, and one without the limit.

**Cause.** Trino takes a grouping without aggregates for a `DISTINCT` when it moves a limit down.

**Fix.** The limit stays above a grouping that has a total. Such groupings in `IN`, `EXISTS`, joins and set operations were right. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** `CUBE`, two empty grouping sets, `DISTINCT` and `UNION ALL` were run under a limit, and kept their totals.
