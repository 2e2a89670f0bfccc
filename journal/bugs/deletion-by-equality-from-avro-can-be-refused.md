# A `DELETE` by equality is refused on an Iceberg table of Avro whose truncated partitions hold one value each

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** a tester of the fixes, on eeb2cf78
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aPartitionOfOneValueIsDeletedFromAvro`
- **Known issue:** On an Iceberg table of Avro that is partitioned by `truncate(c, 1)`, `DELETE ... WHERE c = 5` fails, and deletes nothing. Partition such a table by `c` itself.

**How it showed.** It failed with "Cannot delete file where some, but not all, rows match", as it does at ad0d0f4c.

**Cause.** By reading, Trino sees that the partition holds that one value, and deletes whole files. Iceberg never concludes that from an equality under a transform, and an Avro file has no bounds that could convince it. Other transforms that leave one value in a partition were not tried.

**Fix.** None was tried, since it was found last. Such a condition should have its rows tested when the files have no bounds.

**Cost.** None.
