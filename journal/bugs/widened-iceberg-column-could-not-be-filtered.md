# A widened Iceberg column could not be filtered

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aWidenedColumnCanBeFiltered`

**How it showed.** After `real` became `double`, or `decimal(9, 2)` became `decimal(20, 2)`, every filter on that column failed with an internal error. After the next write, the older Parquet files of the `real` were called corrupt.

**Cause.** Trino decoded a file's bounds in the type that the column had at the last write, and compared them in its present type. Its reader of Parquet took the statistics of a double for doubles, whatever the file held.

**Fix.** Both widen the bounds first. One is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs), and the other in [the mended faults](../../sql/trino/README.md#mended-faults). It holds for a catalog service too, since the same classes are mended, but only folders were run.

**Cost.** None that was measured.

**Second look.** A tester ran random filters after widening integers, reals and decimals, also in nested fields and old versions, and a widening during an INSERT and an UPDATE. It held.
