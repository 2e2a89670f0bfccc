# Moving sums and averages kept the damage of an outlier, and window sums of bigints wrapped round

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D6, which holds now
- **Test:** the script `answers/windows.sql`, `MovingSumTest`

**How it showed.** The average of seven readings of 20 was 2.857, long after one reading of 9.99e37.

**Cause.** Trino subtracts what leaves the frame from a rounded sum, and adds bigints without a check.

**Fix.** `WindowSums` replaces the six accumulators with ones that keep the sum exactly, and round it once. To add each frame up anew would have been simpler, but takes the square of the rows for wide frames. A sum of bigints that does not fit fails. The script also tries REAL, NaN, infinity and a shrinking frame. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** A few more additions for each row, which were not timed. A window sum of doubles can differ from before in its last bits, since it is now the nearest double.

**Second look.** The accumulators were read, and frames were run with an overflow to infinity that then leaves, with NaN and with `DISTINCT`. Nothing was found.
