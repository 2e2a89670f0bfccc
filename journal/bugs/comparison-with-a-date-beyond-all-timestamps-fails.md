# Comparing a timestamp's day with a date that no timestamp reaches fails

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `FarDatesTest.theDayOfATimestampIsBeforeADateThatNoTimestampReaches`
- **Known issue:** Comparing the date of a timestamp with a constant that is millions of years away, such as `DATE '5881580-07-11'`, can fail with "cannot be represented as timestamp". Use a nearer bound, such as `DATE '9999-12-31'`.

**How it showed.** `date_trunc('year', CAST(at AS date)) < DATE '5881580-07-11'` fails where it should be true. It was met while trying the cousins of
[a comparison with a type's last year](truncated-time-compared-with-the-last-year.md).

**Cause.** Not traced. The error suggests that the planner moves the cast from the column to the constant, which does not fit in a timestamp.

**Fix.** None has been tried.

**Cost.** None.
