# Picking one row from a small table of wide rows ended the node that read it

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D11, which holds now
- **Test:** `WideValuesTest.oneRowIsPickedFromWideRowsThatCompressWell`, `WideValuesTest.aLongTextIsJoinedToManyRowsAndStored`

**How it showed.** A table of 127 kB held 20,000 arrays of 20,000 numbers. `WHERE id = 12000` ended the gateway. Storing a text of 200 kB that was joined to 20,000 rows failed with "Java heap space".

**Cause.** Trino's reader sizes its batches by the columns that it has decoded, so they grew to 8,192 rows while the filter passed nothing. The writer copied a whole page before it looked at its size.

**Fix.** `DataFileReader` estimates each row group's decoded size from the footer's counts of values and the manifest's bytes. If one is over 32 MB, a batch gets 256 kB of average rows, which leaves room for a run of rows that are hundreds of times wider. `PendingFile` looks at its batch after each row. The files of attached catalogs are read by Trino's own connectors, and are not covered by this. Run alone without the fix, the first test failed with "Java heap space". The second failed too, but only on a cluster that other failing tests had shared.

**Cost.** Such row groups are read in smaller batches. A split carries the average size of its file's wide columns.

**Second look.** Read, and tried on attached catalogs. An Iceberg table that Weft wrote gave its row; a file of DuckDB's showed [another bug](lookup-of-a-wide-attached-row-fills-the-heap.md).
