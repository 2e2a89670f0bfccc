# A window's range of millions of years failed for times of day

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/windows.sql`

**How it showed.** `count(*) OVER (ORDER BY t RANGE INTERVAL '999999999' DAY PRECEDING)` failed with "long overflow".

**Cause.** [Times of day are compared as timestamps](range-frame-missed-rows-near-midnight-or-nan.md), which such an offset overflows.

**Fix.** An offset counts as a day at most. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** By reading, a day reaches every time of day, so nothing is lost by the cap.
