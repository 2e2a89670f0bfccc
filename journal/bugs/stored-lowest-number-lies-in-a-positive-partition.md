# One of the lowest numbers that another program had stored in a truncated partition was taken for a great one

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fixes, on 552bf97a
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aLowestNumberThatAnotherProgramHasStoredIsNotTakenForAGreatOne`

**How it showed.** It is what [the fix for the least bound](least-number-ruled-out-every-truncated-partition.md) left. An earlier build stored -9223372036854775807 under `truncate(c, 10)`. Then `c < 0` missed it, `DELETE ... WHERE c >= 10` took it, and `optimize` failed.

**Cause.** The multiple of 10 below that number does not fit its type, and Iceberg's own library wraps it round to a great one. A range trusts the order of the partitions.

**Fix.** For each width there is only one such partition, and no other number can lie in it. `TruncationMends` judges it by the numbers that it holds, both when files are chosen for a read and when whole files are deleted.
That also covers integers, and a column that was widened afterwards. To trust no range on such a partitioning would have been simpler, but would take `optimize ... WHERE` from every sound table.
The test's first case failed without the fix; the others were added with it.

**Cost.** Weft still refuses to write such a number, so an `UPDATE` or an `optimize` that would rewrite its row fails.

**Second look.** A tester ran random filters, deletions, updates, compactions and changes of partitioning on about a hundred tables in all three formats, with widths from 1 to 2,000,000,000, and ranges judged the wrapped partition rightly, also where an earlier build had stored the lowest bigints. Two older faults showed: after a widening, `=` and `IN` missed such an integer, and a width above 2^30 on an integer column made filters miss, and a deletion take, ordinary rows. The first is mended here too, and the second has [its own entry](very-wide-truncation-hid-rows.md). By reading, the new test does not depend on timing.
