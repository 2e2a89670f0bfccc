# The function format put the last moment of a day into the next

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `format('%tF', TIMESTAMP '2020-12-31 23:59:59.999999999999')` gave 2021-01-01. The script was not run without the fix.

**Cause.** It rounds to nanoseconds, as [`date_format` did to milliseconds](end-of-a-day-was-formatted-as-the-next.md).

**Fix.** What is finer is cut off, also for a timestamp with a zone and for a time of day. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** Times before 1970, a time of day and the last moment before summer time were run, and all were right.
