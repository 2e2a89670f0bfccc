# Iceberg partitions of nanoseconds could not be filtered

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, on cd4fe759
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.partitionsOfNanosecondsAreFiltered`

**How it showed.** With a `timestamp(9)` for a partition column, `IN` and joins failed, or near 1970 found nothing. With `day(c)`, `c < DATE '9999-12-31'` failed.

**Cause.** Iceberg hands the values of an `IN` on to partitions as plain numbers, and takes those for microseconds. Trino computed the partition of a bound that no such timestamp can hold.

**Fix.** The values are compared one by one. A range whose bound has no partition is tested row by row. The cures are among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). They apply to a catalog service too, but their test uses a folder.

**Cost.** A long list of such times takes longer to test against each file.

**Second look.** A tester ran the first reproduction again, with lists and far dates, in 2024 and in 1970. It held.
Another tester ran the finder's script, and IN, NOT IN, a subquery, bounds in the years 1000 and 9999 and a DELETE on 20 partitions of nanoseconds. All counts were right.
