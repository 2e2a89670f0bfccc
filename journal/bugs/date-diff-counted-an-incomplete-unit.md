# `date_diff` counted a unit that lacked less than a millisecond

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had recorded it (N31)
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** From `00:00:00.000900` to `00:00:00.000100` of the next day was one day.

**Cause.** Trino cuts both timestamps to milliseconds, and then counts.

**Fix.** The later end moves back by a millisecond if its finer part is the smaller. The `TRANSFORM` of a version from before format 4 still cuts first, so that it predicts what it did. That was tried on a cluster that was upgraded from 377fade0; `UpgradeTest`'s files have no such model.

**Cost.** A difference of precise timestamps may be one unit less than in Trino.
