# A small `INSERT` into a table without a layout left a file from each node

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (M6)
- **Reproduction:** M6
- **Test:** `SmallWritesTest.aSmallInsertIntoATableWithoutALayoutWritesOneFile`

**How it showed.** On three nodes, an `INSERT ... GROUP BY` of 1,000 rows made three files.

**Cause.** The rows of such a table are written where they are produced.

**Fix.** Before the commit, `SmallInserts` joins each partition's files if all have at most 20,000 rows and 8 MB. We weighed three other ways, and built none. The routing of bucketed tables would send every large insert over the network. A gathering stage would rest on estimates. A worker's merge could wait behind a long one.

**Cost.** Such an insert reads and writes its rows once more, on its gateway, even on a dedicated one. One that made a single file, as `VALUES` does, costs no more.
