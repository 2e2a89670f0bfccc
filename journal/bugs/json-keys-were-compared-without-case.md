# Keys of JSON that differ in case were taken for one

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O3)
- **Reproduction:** O3
- **Test:** `answers/lookalikes.sql`, `answers/json.sql`

**How it showed.** `j."p".bigint()` and `j."P".bigint()` gave the same value in one query.

**Cause.** Trino compares expressions by their names, without regard to case, and computes equal ones once.

**Fix.** The keys of the path are compared, and so are the names in `JSON_TABLE` and `PASSING`. `GROUP BY` now checks such a call, and `j.list[*]` can stand in a view.

**Cost.** None.
