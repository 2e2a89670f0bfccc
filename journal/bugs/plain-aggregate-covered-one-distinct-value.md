# Beside a distinct aggregate, a plain one covered only one of its values

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the script `answers/groups`

**How it showed.** `count(*)` was 1 for 3, beside `count(DISTINCT l.x)` and `min(r.x)` over an outer join on those columns that a filter made inner.

**Cause.** The rows are copied for each kind of aggregate, under their old names. When the two columns later proved equal, the plain copy was grouped by the distinct one's column.

**Fix.** The plain copy's columns get new names.
