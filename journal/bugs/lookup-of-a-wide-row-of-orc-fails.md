# Picking one row from an Iceberg table of ORC can fail for memory

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `WideForeignRowsTest.soIsOneInAFileOfOrc`

**How it showed.** A table had 8,200 narrow rows, and then 1,800 of 400 kB. On the smallest node picking one of those failed with "The statement exceeds the memory limit of a node". We did not see a node end.

**Cause.** The reader sizes each batch by the rows before it. [The inspection of attached files](lookup-of-a-wide-attached-row-fills-the-heap.md) understands only Parquet.

**Fix.** `OrcBatches` takes the decoded size of each stripe from its statistics, for the columns that are read. If one is over a sixteenth of the heap, a batch gets 256 kB of average rows, as in [Weft's own tables](lookup-of-a-wide-row-ended-the-gateway.md).

**Cost.** Such files are read in smaller batches, which we did not time. ORC records no widest row, so a long run of rows that are thousands of times wider than the average can still meet the memory limit, as can a file without statistics. Iceberg's files of deletions in Parquet are not inspected, and we did not try large ones.
