# The name of a later partition kept an old Iceberg version from being read

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, on cd4fe759
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.anOldVersionIsReadAlthoughALaterPartitionHasTheNameOfItsColumn`

**How it showed.** A column `d` was dropped, another was renamed to `d`, and the table was partitioned by that. `FOR VERSION AS OF` the first snapshot then failed with "Error processing metadata".

**Cause.** Every partitioning of the table was applied to the old schema, also the later ones, and a partition cannot have the name of another column.

**Fix.** [The view that an old version is read through](old-iceberg-version-was-filtered-by-new-columns.md) leaves out the partitionings that do not apply to its schema.

**Cost.** None.

**Second look.** A tester ran the first reproduction again, and read every version of tables that had been replaced twice. It held.
Another tester ran the finder's script, and read old versions with filters after a replacement had removed the partition column or changed its type. The rows were right.
