# A window's range failed if it reached beyond its key's type

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `FarDatesTest.aRangeOfMillionsOfYearsHoldsEveryTimestamp`, `FarDatesTest.aRangeThatLeavesItsTypeEndsBeyondEveryKey`

**How it showed.** `count(*) OVER (ORDER BY at RANGE INTERVAL '9999999' YEAR PRECEDING)` failed with "long overflow", as the first test did. Dates, whole numbers, decimals and intervals failed likewise in single statements, each with its own error. No wrong answer was seen.

**Cause.** Trino computes each row's bound in the type of the key.

**Fix.** A bound that overflows is NULL, which the window takes to lie beyond every key. To stop at the type's last value would have put a row with that key into a frame that ends before it.
`TRY` misses the overflows of dates and would hide other errors, so `FrameBounds` has a function of its own. A timestamp plus an interval now fails only if the sum is out of range, since a needless overflow would have been a wrong bound.
The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults). [Times of day](long-range-of-times-of-day-overflowed.md) were mended before.

**Cost.** Each bound is computed in a lambda, and each comparison with it first looks for NULL. One that overflows costs an exception. This was not measured.

**Second look.** 294 random queries over all key types, orders and placements of NULL agreed with the build before wherever that answered, and 98 of them were also checked against exact arithmetic. Some 65 cases at the ends of the types were right, and frames worked in a model's source and beside pattern recognition. An older fault showed: over a decimal of 38 digits, an offset with more places than the key [was rounded](range-over-a-wide-decimal-was-rounded.md). A query whose bound overflows on every row took three times as long as an ordinary one.
