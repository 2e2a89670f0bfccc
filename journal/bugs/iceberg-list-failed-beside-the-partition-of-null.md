# An IN of texts failed once an Iceberg table had a partition of NULL

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aListOfTextsPassesThePartitionOfNull`

**How it showed.** `country IN ('DE', 'FR')` failed with "Invalid object: null" if the partition column `country` had a NULL. So did joins on it, and a `DELETE` was reported as in doubt.

**Cause.** Iceberg looks each partition's value up in the list's set, and its set of texts fails if it is asked for NULL.

**Fix.** That set answers that it does not hold NULL, which is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). A test for NULL in front of the list would not do, since a `DELETE` evaluates both sides of each `AND`. It holds for a catalog service too, since the same classes are mended, but only folders were run.

**Cost.** None.

**Second look.** A tester ran random lists and joins on partitioned tables with NULLs, and the fix held. A list on a partition column of nanoseconds failed for another reason, which has its own entry.
