# A FULL JOIN lost the unmatched row of a side that had one row and no used column

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a comparison with DuckDB
- **Reproduction:** none
- **Test:** the script `answers/joins.sql`

**How it showed.** The comparison with DuckDB found it: `(VALUES ('a', false)) l(s, f) FULL JOIN (SELECT max(a) FROM t) r ON l.f` gave one row instead of two. It was seen by hand before the fix.

**Cause.** A rule replaces such a join with its other side, without looking at the join's condition.

**Fix.** The rule skips a full join that has a condition. Its cases for the other kinds of join were read, and are right. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** Full and right joins of a single row were run with a false condition and with an empty other side, and were right.
