# Picking one row from an attached file of wide rows fills the heap of the node that reads it

- **Area:** limits
- **Class:** CRASH
- **State:** open
- **Reproduction:** none
- **Test:** `WideForeignRowsTest`
- **Known issue:** In an attached catalog, `SELECT a FROM t WHERE id = 12000` can fail for memory, and may end the node that reads it, if `a` holds arrays of thousands of elements and a row group of the file has thousands of rows. Write such files with small row groups, or give the nodes more memory.

**How it showed.** DuckDB wrote 16,384 arrays of 8,000 numbers in one row group. On the smallest node picking one row failed with "Java heap space". We did not see the node end, as it did with Weft's own tables.

**Cause.** Attached files are read by Trino's connectors, which the fix of [Weft's own tables](lookup-of-a-wide-row-ended-the-gateway.md) does not reach. The error that we traced came even for the first row, where the reader takes up a page of the file, which here holds millions of values. Batches that grow to 8,192 rows while the filter passes nothing are a second cause, by reading.

**Fix.** None yet, and none was tried. Those connectors take one limit on a batch's rows for all files, and one that is low enough would slow every scan. The limit must be chosen from each file's footer, and a huge page needs a reader that decodes it in parts, or a clear refusal.

**Cost.** None.
