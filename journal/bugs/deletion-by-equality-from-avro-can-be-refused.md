# A `DELETE` by equality was refused on an Iceberg table of Avro whose partitions hold one value each

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, on eeb2cf78
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aPartitionOfOneValueIsDeletedFromAvro`

**How it showed.** On a table that is partitioned by `truncate(c, 1)`, `DELETE ... WHERE c = 5` failed with "Cannot delete file where some, but not all, rows match", as it does at ad0d0f4c. The test showed the same for `IN`, for decimals, and for `day` of a date.

**Cause.** Trino sees that the partition holds that one value, and deletes whole files. Iceberg never concludes that from an equality under a transform, and an Avro file has no bounds that could convince it.

**Fix.** Where Iceberg is left in doubt by an equality or a list, `TruncationMends` asks it about the range from each value to itself, which it does judge by the partition. So Iceberg still refuses to delete a file that it cannot show to match. By reading, this also holds for other formats whose bounds were not recorded.

**Cost.** A deletion of whole files by a list may try each of its values on each partition that it takes. That was not timed.

**Second look.** Over 1,000 random deletions, mostly from Avro and by equality, list or `IS NULL`, were checked against the rows that matched, on truncations from 1 to 2,000,000,000, on days, months and years, and on nested, widened and renamed columns. None took a wrong row or was refused.
