# width_bucket put a value that was within its bounds outside them

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `width_bucket(0, -1e308, 1e308, 2)` gave 0. The script was not run without the fix.

**Cause.** The distance of the bounds overflows, as can its product with the number of buckets. By reading, rounding also put a value just below the upper bound beyond it.

**Fix.** Such bounds are scaled down first, and a value within them gets one of the buckets within. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults). At the border of two buckets it is still the arithmetic of doubles that decides.

**Cost.** None.

**Second look.** By reading, bad arguments are still refused first, and the scaling is enough for any number of buckets. Falling bounds, a value on either bound and 2^63 - 2 buckets between the widest bounds were run, and nothing was found.
