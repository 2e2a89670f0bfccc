# A time of day was taken to be later than 23:59:59.999

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a developer, while fixing another bug
- **Reproduction:** none
- **Test:** `FarDatesTest.aTimeOfDayIsBeforeTheLastFractionOfTheDay`

**How it showed.** For a column of whole seconds, `t <= TIME '23:59:59.999'` passed no row, and `t > TIME '23:59:59.999'` passed all. It was found by comparing each temporal type with constants at its ends.

**Cause.** The planner rounds the constant to the column's precision, and corrects for the direction of the rounding. A constant beyond the type's greatest value is dealt with before that, but Trino gives 24:00 as the greatest time. So one in the day's last second was rounded, to midnight.
It also gives the least time as an `int`, so that `t > TIME '00:00:00.000'` failed with an internal error.

**Fix.** The type now reports its true range. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** The day's last second was compared in a `MERGE` and over an Iceberg table, and the answers were right.
