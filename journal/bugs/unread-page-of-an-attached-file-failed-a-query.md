# A page or a row of an attached file that was too large for the node failed queries that would not have read it

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `WideForeignRowsTest.whatCannotFitFailsOnlyTheQueriesThatWouldReadIt`

**How it showed.** One of a file's three row groups had a row of 250 MB. A query whose filter picks rows of the other two was refused, in a folder of Parquet and in Iceberg. By reading, so was one that reads only another field of the same column.

**Cause.** [The inspection](lookup-of-a-wide-attached-row-fills-the-heap.md) looked at every row group of a split, and at whole columns.

**Fix.** Before it refuses a row group, it opens the connector's own reader on that one alone, and lets it pass if the reader skips it. No column is decoded for that. `ReadFields` narrows the inspection to the fields that the statement reads. The test also checks that the queries which do read the row group are still refused.

**Cost.** Checksums are no longer compared in fields that a statement does not read. A large chunk is still inspected before it is skipped.

**Second look.** A tester read against the connectors' sources, the probe picks the same row group as they do, and each selected field that they decode is checked. What Iceberg reads for its deletions [had never been checked](iceberg-delete-files-were-read-unchecked.md), which is mended.
