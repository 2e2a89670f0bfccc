# A DELETE of a range also deleted the Iceberg partition of NULL

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aRangeLeavesThePartitionOfNull`, `IcebergFiltersTest.aRangeLeavesThePartitionOfANestedNull`, `IcebergFiltersTest.optimizingARangeKeepsThePartitionOfNull`, `IcebergFiltersTest.nanIsInNoRangeAndTheZerosAreEqual`, `IcebergFiltersTest.aRangeBefore1970EndsWhereItSays`

**How it showed.** In a table that was partitioned by `month(shipped)`, `DELETE ... WHERE shipped < DATE '2025-01-01'` also deleted the rows whose `shipped` was NULL, if one statement had written both. So did `<=`, `<>` and `NOT IN`. With Avro files, `SELECT` and `UPDATE` took those rows too, and `x > 5` took the partition of NaN.

**Cause.** Trino leaves a condition that selects whole partitions to Iceberg, and does not test their rows. Iceberg compares in a total order, with NULL first and NaN last. Reading that code showed two cousins. Iceberg also tells -0.0 from 0.0, in partitions and in the bounds of files. And before 1970 it reads one partition beyond a range of times, because early writers put rows there.

**Fix.** The condition that Iceberg is given rules NULL and NaN out, and names both zeros. A range of times with a bound in or before the first partition of 1970 is tested row by row. Both are among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It holds for a catalog service too, since the same classes are mended, but only folders were run.

**Cost.** A `DELETE` of such an early range reads its rows and writes delete files, and `optimize` refuses that range. Rows that were deleted wrongly are still in the snapshot before, until it expires.

**Second look.** A tester ran random filters, deletions and updates on about 70 tables of Parquet, ORC and Avro, with partitions of NULL, NaN, both zeros and times before 1970, and none took a wrong row. Beside that, a bound of the least integer ruled out every truncated partition, which has its own entry.
