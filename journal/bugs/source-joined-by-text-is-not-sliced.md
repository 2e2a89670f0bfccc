# A source whose large joins had only text keys was not scanned in slices

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `StagedSourcesTest`

**How it showed.** On one node of 1 GB, `CREATE MODEL` ran out of memory on three million shipments that were joined to their readings by a tracking number.

**Cause.** A slice was a range of a whole number, halved by value. Texts have no estimated range, and outliers leave nearly all rows in one half.

**Fix.** Such a source's tables are [copied once into partitions](../drawing-before-the-join.md), by a hash of their key, and each slice joins one partition. With an `id`, only the rows that are drawn are joined at all.

**Cost.** The copies take room while the scan lasts.
