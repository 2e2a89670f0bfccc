# The order of a table's columns decided which tied row a source took

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the checks of the promises (N28)
- **Reproduction:** none
- **Test:** the script `feed/tied-rows.sql`

**How it showed.** `SELECT x_1, x_2 FROM t ORDER BY k LIMIT 1` took another row once `t` had been built again with `x_2` first.

**Cause.** Ties are broken in the order of the names of the plan's symbols. Trino drops a name's last number and all letters beyond ASCII, and numbers equal names as it meets them.

**Fix.** In a repeatable query, `ColumnSymbols` makes a table's symbols in the order of its columns' names. A union of stars still goes by position, as its meaning does.

**Cost.** A source with such columns may take another of its tied rows than it did in 377fade0.
