# A source's mean of intervals depended on the order of its rows

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on a84f818c
- **Reproduction:** none
- **Test:** the script `feed/repeatable-sources.sql`

**How it showed.** Two layouts of the same rows gave two fingerprints, once a group's sum of intervals had passed 2^53 milliseconds. That was seen once, and not run again. The script was not run without the fix.

**Cause.** `MakeAggregatesExact` took every sum of intervals for exact, but Trino's `avg` keeps its sum in a double.

**Fix.** The mean of intervals of days has an exact sum, which is rounded once. Below that size it is what it was. Intervals of months are left as they are: their sum would have to pass 750 million million years.

**Cost.** An older model with such a sum may get other bits.

**Second look.** A tester ran the finder's script, whose six trainings now give one fingerprint. On 500 short intervals, with negative ones and NULLs, the exact mean equalled Trino's own under ROLLUP, DISTINCT, FILTER, three window frames and no rows. The new test's first mean is 0 by Trino's function and 1 by the exact one.
