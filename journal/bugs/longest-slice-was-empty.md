# A slice of the greatest length was empty

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `slice(ARRAY[1, 2, 3], 2, 9223372036854775807)` had no elements.

**Cause.** The slice's end wrapped round.

**Fix.** The length is at most the array's. Huge arguments of `substr`, `element_at`, `split_part` and `trim_array` were right. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** The greatest length from a negative start, and both extreme starts, gave the right slices when run.
