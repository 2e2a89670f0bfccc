# A small `INSERT` into a table without a layout can write a file on each node

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** the outside check of 377fade0 (M6)
- **Reproduction:** M6
- **Test:** `SmallWritesTest.aSmallInsertIntoATableWithoutALayoutWritesOneFile`

**How it showed.** On three nodes, an `INSERT ... GROUP BY` of 1,000 rows made three files.

**Cause.** The rows of such a table are written where they are produced.

**What was tried.** Nothing yet. The routing that gathers a bucketed table's first rows would send every large insert over the network.

**Until it is fixed.** Nothing need be done, since small files are merged.
