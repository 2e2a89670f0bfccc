# An Iceberg snapshot whose writer has miscounted its files can be refused as shortened

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `DamagedTablesTest.soIsOneWhoseWriterCountedNoManifests`

**How it showed.** An empty table whose snapshot counted one file, and gave no count of manifests, failed with "lacks its end".

**Cause.** Nothing records the length of a list of manifests. One that is empty, or ends just where a block is full, looks like one that was cut there.

**What was tried.** [The count of manifests](sound-iceberg-tables-were-called-shortened.md) settles it, but not all writers give one. The parent could show that the slip is inherited, but may have expired.

**Why no reader can do better.** Take two tables whose only snapshot is a deletion that took nothing, counts one file and counts no manifests. One is empty and miscounted. The other has that file, and its list was cut after the header. Their metadata and their lists agree in all but names and times. Both can have an old manifest and a data file lying in their folders. To read the first as empty is therefore to give no rows for the second, and to let a search for orphans delete its file. So both are refused.

**Until it is fixed.** If a sound list "lacks its end", add a row with the engine that wrote it.
