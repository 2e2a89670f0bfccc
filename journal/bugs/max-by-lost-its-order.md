# `max_by` and `min_by` lost their `ORDER BY`

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the script `last-and-trend`, once writes obeyed their `ORDER BY`
- **Test:** `ScriptsTest`, with `feed/last-and-trend.sql`

**How it showed.** For 300 devices with the same readings, `max_by(level, moment ORDER BY level)` gave 7, 9 or NULL, as the rows happened to lie. The manual promises that a source gives one result.

**Cause.** Trino takes both functions to ignore the order of their rows, and drops their `ORDER BY`. Our rule had left ties to that clause. The script shuffled its rows by the `ORDER BY` of a `CREATE TABLE AS`, which was dropped too, so it passed.

**Fix.** `AggregateMends.keepOrderForTies` keeps the clause, in every query.

**Cost.** Such a call sorts its rows, and is not computed in parts. One without the clause is as fast as before.

**A second reading** compared 56 calls with a plain sort: in groups, rollups, subqueries, unions, outer joins and windows, with filters and beside distinct counts. Those that ask for n values differed, since Trino's heap keeps and lists tied rows in no order.
`TiedKeys` numbers its records, at eight bytes each, and `answers/groups.sql` tests that. Ranking the rows in the plan would have needed one more sort, and a sorted array in place of the heap would have slowed calls without the clause.
