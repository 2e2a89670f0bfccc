# Some views of `*` gave other rows after a column was added

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** the script `answers/views-of-stars.sql`

**How it showed.** A union of `(id, email)` and `(id, phone)` gave NULL for each phone once both tables had gained the other's column. So did a later branch over a join, whose left table gained a column of the view's name.

`SELECT * FROM ((TABLE a) UNION (TABLE b))` repeated a row, as did a star over `SELECT DISTINCT t.r.*` once the row `r` had gained a field. No release had this.

**Cause.** [The search for stars](some-views-of-a-star-go-stale.md) trusted a later branch's names, took new columns to come last also in a join, and overlooked `TABLE` in brackets and the star of a row.

**Fix.** Names count only if the first branch has the same columns, and places only in a single table. `TABLE` and `t.r.*` count as stars that cannot be narrowed.

**Cost.** These views fail until they are replaced, as they did in 377fade0.

**Since then** [one mechanism](views-still-saw-new-columns.md) has replaced this fix, with its limits and its cost.
