# `current_user` got an internal error beside an aggregate

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent check of recorded runs
- **Reproduction:** none
- **Test:** the script `answers/groups.sql`

**How it showed.** `SELECT current_user, count(*) FROM t` failed with "aggregation analysis not yet implemented". So did `current_catalog`, `current_schema`, `current_path`, `OVERLAY`, `UNIQUE`, `j.list[*]` and calls of methods, in any query that aggregates.

**Cause.** Trino checks each kind of expression by a method of its own for being the same throughout a group, and has none for these.

**Fix.** Where it has none, `SyntaxMends` checks the expression's operands.
