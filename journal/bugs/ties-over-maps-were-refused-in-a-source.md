# A model's query was refused if it chose rows with ties that held a map

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `feed/repeatable-sources.sql`

**How it showed.** `CREATE MODEL ... AS SELECT m[1], y FROM (SELECT * FROM t ORDER BY v FETCH FIRST 3 ROWS WITH TIES)` failed with "tied rows could not be put in order". The last release takes it. The script was not run without the fix.

**Cause.** [A fix](rows-with-ties-came-unsorted.md) put a sort after each limit with ties, and a repeatable query makes every sort total.

**Fix.** That sort leaves rows tied if a column has no order. A `LIMIT` or an `OFFSET` around it is then refused, as it was before.

**Cost.** None.

**Second look.** It was only read, for a `LIMIT` or an `OFFSET` above the sort that leaves rows tied. Both are refused.
