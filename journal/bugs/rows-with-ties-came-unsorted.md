# The rows of ORDER BY with FETCH FIRST WITH TIES came unsorted

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/groups.sql`

**How it showed.** `SELECT * FROM (VALUES 3, 1, 2) x(n) ORDER BY n FETCH FIRST 5 ROWS WITH TIES` gave 3, 1, 2. A result of 100,000 rows with a computed column was out of order in one of seven runs; the script has only the first kind of case.

**Cause.** Trino removes the sort below a limit with ties, which sorts by itself. But it drops a limit that takes all rows, and it shares the rows of any other among threads.

**Fix.** The rows are sorted after the ties have been chosen. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** One more sort, of the rows that are kept.

**Second look.** Twenty queries with offsets, unions, groups, windows, laterals and nested limits gave the right rows in order. But the new sort made [a model's query fail](ties-over-maps-were-refused-in-a-source.md) that had been accepted.
