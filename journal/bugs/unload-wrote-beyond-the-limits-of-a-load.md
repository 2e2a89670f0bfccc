# An unload wrote three kinds of file that a load refused

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W20)
- **Reproduction:** W20
- **Test:** `PieceWriterTest.aRowOfParquetIsRefusedOnceItIsTooLargeToLoad`, `PieceWriterTest.namesThatALoadWouldRefuseAreRefused`, `FieldParserTest.aNumberHasItsWholeRange`

**How it showed.** JSON Lines of 2,001 columns, a Parquet row of 36 MB and the `number` 1E+2000 were written, and then refused.

**Cause.** The unload knew only some of the load's limits, and the load bounded a `number` as it does a `decimal`.

**Fix.** Each piece of Parquet passes the load's own inspection before it is sent. Too many keys are refused, as are names that differ only in the spaces around them. A `number` is read in its whole range.

**Cost.** An unload to Parquet decompresses its pages of text and lists once.

**Second look.** None yet.
