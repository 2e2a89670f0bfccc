# Comparing year(d) with a very large number failed with an internal error

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `year(d) < 99999999999` failed with "integer overflow". It was found by reading the rule, and seen by hand before the fix.

**Cause.** A rule turns the year into a range of dates, without asking whether there are any.

**Fix.** The comparison then stays as it is written. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** Years of timestamps and very small years were run, and were right. `date_trunc` had [a like fault](truncated-time-compared-with-the-last-year.md).
