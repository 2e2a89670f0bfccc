# Comparing a truncated time with a constant in its type's first year failed

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `FarDatesTest.theYearOfATimestampIsAfterTheFirstThatItsTypeCanHold`, `FarDatesTest.aYearLiesBetweenTheFirstAndTheLastOfItsType`

**How it showed.** `date_trunc('year', at) >= TIMESTAMP '-290308-12-25 00:00:00'` failed with "long overflow", and the like with `DATE '-5877641-06-24'` with another error.
It was met while trying to break the fix for [the last year](truncated-time-compared-with-the-last-year.md). `year(d) <= 5881580` and `year(d) >= -5877641` failed too.

**Cause.** Two rules turn the comparison into one with the start or the end of the constant's year, which lies outside the type.

**Fix.** `CalendarMends` gives those rules only constants within 50,000 years of now, in place of two cures for single cases. Dates, timestamps of four precisions and timestamps with zones were then compared with constants at both ends of each type, which also found [a wrong answer for times of day](time-of-day-compared-with-the-last-second.md).

**Cost.** Such a comparison skips no files.

**Second look.** Such comparisons were run in a `DELETE`, and in a query and a `DELETE` of an Iceberg table that is partitioned by year, and were right.
