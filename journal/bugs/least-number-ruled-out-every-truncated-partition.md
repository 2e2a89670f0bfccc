# A bound of the least number ruled out every truncated partition

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, on cd4fe759
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.theLeastNumberBoundsATruncatedPartition`

**How it showed.** In an Iceberg table that was partitioned by `truncate(c, 10)`, `c >= -2147483648` found no row, and so it was with the least bigint. A stored bigint near the least was missed by `c < 0`.

**Cause.** The multiple of 10 below such a number does not fit its type, and wrapped round to a great one.

**Fix.** Such a bound skips no partition, and the rows are tested. Such a value is not written. The cures are among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). They apply to a catalog service too, but their test uses a folder.

**Cost.** The few lowest bigints are refused in such a column, as the lowest integers were. One that an earlier release or another program has stored [needed a fix of its own](stored-lowest-number-lies-in-a-positive-partition.md).

**Second look.** A tester ran the first reproduction again, for integers and bigints in Parquet and Avro. It held.
Another tester ran the finder's script and 150 filters at both ends of integer and bigint, with widths of 7, 10 and 1,024; all were right. A lowest bigint that an earlier build had stored could be deleted with `=`. But it still lies in a positive partition, so `DELETE ... WHERE c >= 10` took such a row too.
