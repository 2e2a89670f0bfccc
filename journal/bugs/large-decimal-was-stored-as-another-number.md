# A decimal that was too large for its type became another number

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D15, which holds now
- **Test:** the script `answers/casts.sql`

**How it showed.** 190000000000.00 went into `decimal(18, 8)` as 5532559262.90448384.

**Cause.** The cast between decimals of up to 18 digits multiplied without a check, and tested the precision afterwards.

**Fix.** The cast fails if the product overflows. The script tries `INSERT`, `UPDATE`, `MERGE`, `TRY_CAST`, a negative value and an array. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** One more multiplication in such a cast. Values that were stored wrongly stay as they are.

**Second look.** Casts from bigint and to wide decimals, a product and a sum were run with the same value, and each was right or failed as it should.
