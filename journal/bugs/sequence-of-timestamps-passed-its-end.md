# A sequence of precise timestamps went beyond its end

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** The months from `2020-01-01 00:00:00.000900` to `2020-03-01 00:00:00.000100` included March. So it was with days, for ends that differ only in nanoseconds. The script was not run without the fix.

**Cause.** Trino counts the months in milliseconds, and the days in microseconds.

**Fix.** A last step beyond the end is left out. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults). `date_diff` itself [was mended later](date-diff-counted-an-incomplete-unit.md).

**Cost.** None.

**Second look.** Falling steps, equal ends and the ends of months were run, and none went beyond its end. A start that is only nanoseconds after the end gives an empty array.
