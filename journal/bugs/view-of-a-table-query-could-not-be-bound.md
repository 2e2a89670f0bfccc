# A view could not be made if it named the columns of a query `TABLE t` with their table

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** [a trial](../binding-views.md#a-second-reader) of views that 45dc9e81 had made
- **Reproduction:** none
- **Test:** the script `answers/views-bound.sql`

**How it showed.** `CREATE VIEW` refused `TABLE s.t ORDER BY s.t.y`, `(TABLE s.t) ORDER BY t.y` and `SELECT t.y FROM (TABLE s.t)`. The trial had noted `TABLE s.t ORDER BY t.y`, which was accepted when we tried it again.

**Cause.** `TABLE t` is bound as `SELECT * FROM (...)`. The first keeps the table's name on its columns, through any number of brackets, and the second drops it.

**Fix.** Each pair of brackets around it gets a name, and the columns' mentions follow, as they do for a table that is named with its schema.

**A second reading** compared 44 nested forms with their queries, before and after the tables' columns changed places. No view had a wrong row, but ten were still refused, such as `TABLE a UNION TABLE b ORDER BY a.x`.
A set operation keeps the names of its first operand. It now passes them on like brackets, and is enclosed if it has an `ORDER BY`.

**Cost.** None.
