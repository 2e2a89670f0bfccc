# A window's range held the wrong rows near midnight, and beside a NaN

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/windows.sql`

**How it showed.** `count(*) OVER (ORDER BY t RANGE INTERVAL '1' HOUR PRECEDING)` was 0 for the time 00:30. With `ORDER BY d DESC NULLS FIRST`, the range of one around NaN held every number. Both were found by trying frames at the ends of their types.

**Cause.** Trino compares the sorted keys with a bound that it computes for each row. A time of day wraps round at midnight. And NaN is sorted as the least number under `NULLS FIRST`, but was compared as the greatest.

**Fix.** `RangeFrames` has times compared as timestamps of one day, and such numbers after a flag for NaN. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults). Offsets of months, and the largest offsets of `ROWS`, `GROUPS`, `lead` and `ntile`, were right.

**Cost.** Two more columns for each edge of such a frame.

**Second look.** Such frames were run in a view, a recursive query, `MERGE`, `DELETE`, over an Iceberg table and with offsets from a column, and were right. [An infinite offset](infinite-range-missed-the-other-infinity.md) was not, and [one of millions of years](long-range-of-times-of-day-overflowed.md) failed.
