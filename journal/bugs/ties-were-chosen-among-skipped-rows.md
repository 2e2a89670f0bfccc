# Around a subquery with an OFFSET, FETCH FIRST WITH TIES gave other rows

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/groups.sql`

**How it showed.** `SELECT * FROM (SELECT n FROM t ORDER BY n OFFSET 2) ORDER BY n DESC FETCH FIRST 1 ROW WITH TIES` gave 3 of the numbers 1 to 5.

**Cause.** Trino moves a limit below an offset, also one with ties that goes by another order.

**Fix.** A limit with ties stays above the offset. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** `OFFSET` with `WITH TIES` sorts all rows, where it kept only the first.

**Second look.** An offset beside a limit with ties, and one around it, gave the right rows when run.
