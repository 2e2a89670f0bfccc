# A timestamp plus a very long interval wrapped round

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `TIMESTAMP '2020-01-01 00:00:00.000000' + INTERVAL '106751000' DAY` lay in the year -290260. The difference of two timestamps 400,000 years apart was negative, and a day times `1e30` was the longest interval.

**Cause.** These operators do not check for overflow.

**Fix.** The difference is right, and the others fail. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** `date_add`, and sums, products and quotients of the longest intervals of months, failed when run, and none wrapped round.
