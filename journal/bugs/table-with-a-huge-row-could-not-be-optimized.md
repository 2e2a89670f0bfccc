# `OPTIMIZE` refused a table that held a row which would be refused as a new one

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `TableSinkTest.optimizingCopiesARowThatWouldBeRefusedAsANewOne`

**How it showed.** A node with 3 GB stored a row of 66 MB. Restarted with the smallest heap, it refused to optimize that table, with "A row exceeds the memory limit". [The limit on a row](one-huge-row-ended-its-writer.md) brought this.

**Cause.** `OPTIMIZE` appends its rows as `INSERT` does, so they were judged again, for their size and for NULLs.

**Fix.** Its `TableSink` only copies. The same table was then optimized on the smallest heap. The test uses a NULL in a column that forbids it, which takes the same path and needs no large heap. It was not run without the fix.

**Cost.** Copying that row nearly filled the smallest heap. So a table from much larger nodes may end a small one that optimizes it, as it could before the limit.

**Second look.** By reading the change, only `OPTIMIZE` gets the sink that does not judge. Nothing was found.
