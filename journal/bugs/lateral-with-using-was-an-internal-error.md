# `JOIN LATERAL ... USING` gave an internal error

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/joins.sql`

**How it showed.** `SELECT * FROM (VALUES 1) a(k) JOIN LATERAL (SELECT 1 k) b USING (k)` failed with `GENERIC_INTERNAL_ERROR`, "scope: 1, fields mappings: 2". So did a right join. These were seen in single statements; the script was not run without the fix.

**Cause.** Trino does not support such a join, but one of its own checks fails before it comes to refuse it.

**Fix.** It is refused with `NOT_SUPPORTED`, and the error says to write the condition with `ON`. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults). `UNNEST` and `JSON_TABLE` with `USING` already had clear errors.

**Cost.** None.

**Second look.** Inner, left, full, aliased and nested forms were run. Each gave a clear error or the right rows.
