# A window's range fails if it reaches beyond its key's type

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `FarDatesTest.aRangeOfMillionsOfYearsHoldsEveryTimestamp`
- **Known issue:** A window's `RANGE` fails with an overflow if its offset leads beyond what the key's type can hold, as millions of years do for a timestamp. Write `UNBOUNDED` instead.

**How it showed.** `count(*) OVER (ORDER BY at RANGE INTERVAL '9999999' YEAR PRECEDING)` fails with "long overflow". Dates and bigints fail likewise, each with its own error. No wrong answer was seen.

**Cause.** Trino computes each row's bound in the type of the key.

**Fix.** None was tried. A bound would have to stop at the end of each type, and most of these overflows are errors that `TRY` does not catch. [Times of day](long-range-of-times-of-day-overflowed.md) are mended.

**Cost.** None.
