# The last moment of a day was formatted as the next day

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `date_format(TIMESTAMP '2020-12-31 23:59:59.9999', '%Y-%m-%d')` was `2021-01-01`, and so was `format_datetime`.

**Cause.** Both round to milliseconds first.

**Fix.** They cut the rest off, as `date` and `millisecond` do. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** The milliseconds that they print can be one less than before.

**Second look.** It held before 1970 and for nanoseconds, as did `year`, `date` and `to_iso8601`. [`format`](format-rounded-into-the-next-day.md) had the same fault.
