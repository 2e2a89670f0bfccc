# A field of a row whose TRY_CAST failed had a value

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** the script `answers/casts.sql`

**How it showed.** `TRY_CAST(ROW('1', 'z') AS row(x int, y int)).x`, with those values in columns, was 1 although the row is NULL. It was found by reading the rule.

**Cause.** The rule casts only the field that is asked for.

**Fix.** It skips a row that is cast in this way. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** Nested rows, arrays of rows, a further cast, and `TRY` around the cast were run, and gave NULL.
