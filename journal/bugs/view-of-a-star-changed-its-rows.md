# A view of a star gave other rows once its table had gained a column

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of stored views; no release had it
- **Reproduction:** none
- **Test:** the script `answers/views-of-stars.sql`

**How it showed.** After `ADD COLUMN`, a view of `SELECT *, a + 1, count(*) ... GROUP BY 1, 2` split its groups by the new column. A `UNION ALL` with stars at different places showed the new column's values under an old column's name.

**Cause.** The check for whether a view may keep its old columns missed these two uses of a column's place.

**Fix.** That check knows both, and such a view fails as stale.

**Cost.** It judges by the text, so it also refuses some harmless views, such as a union of stars over joins.

**Since then** [one mechanism](views-still-saw-new-columns.md) has replaced this fix, with its limits and its cost.
