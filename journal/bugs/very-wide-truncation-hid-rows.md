# Under a truncation of a width above 2^30, filters missed rows of an Iceberg table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fixes, on 288f97a7
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aVeryWideTruncationOfIntegersHidesNoRow`, `IcebergFiltersTest.anUnsoundTruncationDoesNotOverruleThePartitionOfTheColumnItself`

**How it showed.** In a table of integers that was partitioned by `truncate(c, 2000000000)`, `c = 200000000` did not find that row, and `DELETE ... WHERE c >= 2000000000` took it.

**Cause.** Iceberg adds the width to a remainder, which overflows. So it looked in another partition than Trino had written.

**Fix.** At such a width no partition is skipped, and the rows are tested. That also holds for files that Iceberg's own library has placed. The tester's script holds now; the test in the suite was not run without the fix.

**Cost.** `optimize ... WHERE` cannot go by a column that is partitioned so.

**Second look.** A tester ran random filters, deletions, updates and compactions on about 150 tables in all three formats, with every kind of partitioning, and found no wrong row at widths up to 2^30, nor where Weft had written under a wider truncation alone. Two faults remained above that width: where the column was also partitioned by itself, a deletion took rows that did not match, and filters missed ordinary integers whose partition had overflowed to that of the lowest ones.
Both are mended: neither such a width nor a bound near the least number now shows that a whole partition matches, and no partition of such a width counts as wrapped. That tester's two scripts hold.
A third reader found that change sound, but saw that the fix had also stopped `IS NULL` from skipping partitions, although Trino does not test its rows again. That is mended, and the first test has it.
