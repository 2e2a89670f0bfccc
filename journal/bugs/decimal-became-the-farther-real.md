# A decimal just beyond the middle of two reals became the farther one

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/casts.sql`

**How it showed.** `CAST(DECIMAL '16777217.000000001' AS real)` was rounded down. The tests were not run without the fix.

**Cause.** A decimal of up to 18 digits is first rounded to a double, which can be exactly that middle.

**Fix.** Near the middle it is rounded once, from its digits. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** An older model's query that casts such a literal to a real is no longer [plain](older-batches-are-listed-from-mended-rows.md).

**Second look.** By reading, the margin covers both roundings of the double, and the exact division always ends. The same number was also run through a long decimal, JSON, a `variant`, a `number` and a text, and each gave the nearest real.
