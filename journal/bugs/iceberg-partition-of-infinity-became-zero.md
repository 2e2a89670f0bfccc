# Infinity in an Iceberg partition column was stored as zero

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aFloatingPartitionKeepsItsValue`

**How it showed.** A table that was partitioned by a `double` or `real` confirmed rows with either infinity or -0.0, and gave them back as 0.0. `DELETE ... WHERE x = 0` deleted the infinities. Changes to the partition of NaN failed as they committed.

**Cause.** A partition's value goes from the writer to the commit as JSON, and readers take the column from that value. Trino read the text "Infinity" as 0, and -0.0 as a decimal. Its writer also put both zeros in one file. A change's commit made a set of the partitions that it had touched, and such a set cannot hold NaN.

**Fix.** Floating values travel as texts, and are parsed. The writer tells partitions apart by their bits. A change looks for conflicts in [all that it has read](two-merges-inserted-one-key-into-two-partitions.md). These are among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It holds for a catalog service too, since the same classes are mended, but only folders were run.

**Cost.** Rows that were stored as 0.0 stay so.

**Second look.** A tester ran random writes, merges and compactions of tables whose floating partition columns could hold infinities, NaN and both zeros, and widened a partition of reals to doubles. All values were kept.
