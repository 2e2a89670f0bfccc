# Sound Iceberg tables were refused as shortened

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `DamagedTablesTest.aManifestWithAllItsEntriesIsWholeThoughShorterThanItsListSays`, `DamagedTablesTest.aListWithAllItsManifestsIsWholeThoughItsFilesAreMiscounted`, `ShortFileMendsTest.aListCouldGoOnOnlyWhereAWriterEndsABlock`

**How it showed.** Three tables that Iceberg's own library had worked on failed with "lacks its end". One had been moved to a shorter path. Two had once had a file twice: one had since grown to 160 manifests, and Weft had emptied the other twice. No release had this.

**Cause.** [The check for shortened files](shortened-manifest-hid-rows.md) trusted two numbers that the library gets wrong. `rewrite_table_path` keeps each manifest's former length. A file that a manifest has twice counts as deleted once, and every later total is too high.

**Fix.** A manifest is whole if it has as many entries as its list counts. A list is whole if it has as many manifests as its snapshot counts, which Iceberg 1.11 does anew in each commit. Without that count, a list is suspect only if it has no block, or its very last record filled one.

**Cost.** A list that is cut between blocks of an unusual size goes unnoticed, unless its manifests were counted. [One case remains](miscounted-snapshot-can-pass-for-a-shortened-one.md).
