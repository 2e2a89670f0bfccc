# Comparing a timestamp's day with a date that no timestamp reaches failed

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `FarDatesTest.theDayOfATimestampIsBeforeADateThatNoTimestampReaches`, `FarDatesTest.aTimeLiesBetweenTheEndsOfThoseWithAZone`

**How it showed.** `date_trunc('year', CAST(at AS date)) < DATE '5881580-07-11'` failed where it should be true. It was met while trying the cousins of
[a comparison with a type's last year](truncated-time-compared-with-the-last-year.md).

**Cause.** The planner moves a cast from the column to the constant, and did not expect that the constant might not fit.

**Fix.** With a constant that is over 50,000 years away, at either end, the comparison stays as written. That also mends a date compared with the first timestamp, with or without a zone. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).
A timestamp itself is compared with a date by making the date a timestamp, so `at < DATE '5881580-07-11'` still gives the clear error of that cast.

**Cost.** Such a comparison skips no files.

**Second look.** Such comparisons were run in an `UPDATE` and over an Iceberg table that is partitioned by year, and were right.
