# Under a truncation of a width above 2^30, filters missed rows of an Iceberg table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fixes, on 288f97a7
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aVeryWideTruncationOfIntegersHidesNoRow`

**How it showed.** In a table of integers that was partitioned by `truncate(c, 2000000000)`, `c = 200000000` did not find that row, and `DELETE ... WHERE c >= 2000000000` took it.

**Cause.** Iceberg adds the width to a remainder, which overflows. So it looked in another partition than Trino had written.

**Fix.** At such a width no partition is skipped, and the rows are tested. That also holds for files that Iceberg's own library has placed. The tester's script holds now; the test in the suite was not run without the fix.

**Cost.** `optimize ... WHERE` cannot go by a column that is partitioned so.
