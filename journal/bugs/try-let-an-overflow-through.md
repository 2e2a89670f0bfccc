# TRY let the overflow of a cast or a division through

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/decimals.sql`

**How it showed.** `TRY(CAST(n AS decimal(38, 30)))` failed for a large bigint, and so did `TRY(n / -1)` for the least one.

**Cause.** Trino removes `TRY` from around what cannot fail, and counts implicit casts and divisions by constants among that.

**Fix.** `TRY` stays around any cast, and any function that can fail. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** A `TRY` that is not needed is kept more often.

**Second look.** By reading, the mend only ever keeps a `TRY`. A product of tinyints, a remainder by zero and a subscript gave NULL when run.
