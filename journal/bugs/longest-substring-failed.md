# A part of a text failed if its length was near the greatest integer

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `substr('abc', -2, 2147483647)` failed with "out of bounds", and so did `substr` of a binary value. The script was not run without the fix.

**Cause.** Trino adds the start and the length in 32 bits.

**Fix.** The length is at most the value's. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** The least and the greatest bigint, letters of several bytes and a padded `char` were run, and all were right.
