# Picking one row from an attached file of wide rows filled the heap of the node that read it

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `WideForeignRowsTest`

**How it showed.** DuckDB wrote 16,384 arrays of 8,000 numbers in one row group. On the smallest node picking one row failed with "Java heap space". We did not see the node end, as it did with Weft's own tables.

**Cause.** Attached files are read by Trino's connectors, which the fix of [Weft's own tables](lookup-of-a-wide-row-ended-the-gateway.md) does not reach. Their reader unpacks the levels of a whole page, and this page holds 131 million values. It also sizes each batch by the rows before it, so a run of wide rows after narrow ones is decoded 8,192 at a time.

**Fix.** `ForeignParquet.check` looks at the columns that a statement reads before a connector does, with the inspection that loading already had. The footer, and for texts the dictionary, show that most chunks are harmless, and the others are walked page by page. Pages or rows that would take over a quarter of the heap are refused, with advice. Otherwise `BatchLimit` gives that file batches in which even its widest rows fit. So the file above is refused on the smallest node, for that column only. The test also tries a large page that fits, and a run of wide arrays in an Iceberg table, which failed without the fix as the file above did. A run of one long text from a dictionary was read with and without the fix. Iceberg's files of ORC or Avro, its encrypted files and its files of deletions are not inspected.

**Cost.** A chunk that could take over a sixteenth of the heap, or less if many columns are read, is read twice, even in a row group that the filter would skip. A large dictionary of texts is read twice too. A file with one very wide row is read in small batches throughout. We did not time any of that.

**Second look.** An Iceberg table that is read in small batches gave the right rows after a `DELETE`. But the inspection [refused an honest file](long-list-beside-a-long-text-was-refused.md), which is mended, and [ORC is still open](lookup-of-a-wide-row-of-orc-fails.md). A page that is too large also [failed statements that would not read it](unread-page-of-an-attached-file-failed-a-query.md), which is mended.
