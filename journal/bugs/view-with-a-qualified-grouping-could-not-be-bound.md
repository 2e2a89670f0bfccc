# A view could not be made if `GROUPING` named a column with its table

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** [a trial](../binding-views.md#a-second-reader) of views that 45dc9e81 had made
- **Reproduction:** none
- **Test:** the script `answers/views-bound.sql`

**How it showed.** `CREATE VIEW` refused `SELECT grouping(t.g) ... FROM s.t`. A stored view of that kind stayed unbound, and was stale once its table had gained a column.

**Cause.** A table that is named with its schema gets an alias, and the names that use the old one are rewritten by their places in the text. The parser gives those in a `GROUPING` no place.

**Fix.** Their places are counted from the start of the `GROUPING`.

**Cost.** None.
