# Storing a row whose columns all repeated one large value ended the node

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `FullHeapTest.aRowWhoseColumnsAllRepeatALargeValueIsNotStored`

**How it showed.** `CREATE TABLE ... AS SELECT a c0, a c1, ...` with 600 copies of a text of 2 MB ended the gateway, in Weft's own catalog and in an attached folder of Parquet.

**Cause.** The writers bound their batches by bytes, but not one row, and no checkpoint stops Weft's own code.

**Fix.** `RowSizes` refuses a new row of over an eighth of the heap before either writer copies it. Rows that a table already holds are still copied by `OPTIMIZE` and `DELETE`. Iceberg's writer is Trino's, and is stopped by [the checkpoints at large arrays](copies-of-one-large-value-ended-nodes.md). We saw such statements end nodes without the fix.

**Cost.** A row of over 61 MB needs nodes with more than the smallest heap.

**Second look.** We stored a row of 66 MB on a larger node, and restarted it with the smallest heap. The table was read and deleted from, and an `UPDATE` of that row failed alone. But [`OPTIMIZE` was refused](table-with-a-huge-row-could-not-be-optimized.md), which is mended. With the limit taken out the test failed, since the gateway no longer answered.
