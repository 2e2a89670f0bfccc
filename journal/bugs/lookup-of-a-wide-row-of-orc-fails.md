# Picking one row from an Iceberg table of ORC can fail for memory

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `WideForeignRowsTest.soIsOneInAFileOfOrc`
- **Known issue:** An Iceberg table of ORC in which very wide rows follow narrow ones can fail a query for memory, even one that picks a single row. Store such a table as Parquet, or give the nodes more memory.

**How it showed.** A table had 8,200 narrow rows, and then 1,800 of 400 kB. On the smallest node picking one of those failed with "The statement exceeds the memory limit of a node". We did not see a node end.

**Cause.** The reader sizes each batch by the rows before it. [The inspection of attached files](lookup-of-a-wide-attached-row-fills-the-heap.md) understands only Parquet.

**Fix.** None yet. Trino's reader of ORC has no limit on the rows of a batch that a caller can set, and its limit on bytes goes by the rows that it has seen. Avro gave the right row in two such trials. Iceberg's encrypted files and its files of deletions are not inspected either, and we did not try large ones.

**Cost.** None.
