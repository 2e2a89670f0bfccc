# A recovery from an old, damaged or half-filled disk named files that were deleted, and said nothing

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `OldDiskRecoveryTest.theFileThatTheRecoveredCatalogNamesIsStillThereOrTheOperatorIsAsked`, `KeptFilesTest`, `StoreSimulationTest.findsTheKeptFilesThatAnOldCatalogNames`

**How it showed.** A gateway's disk is copied, a table is dropped and its file deleted, and the catalog is recovered from the copy. It names the file, which no node has. The read fails, and no answer is wrong.

**Cause.** Files are [kept for the catalog that each gateway has](recover-found-its-files-collected.md), but not for every one that it has ever had. Nobody tells the cluster that a disk is copied.

**Fix.** We first wrote that none was possible, because a drop must free its space. It need only free it for whoever wants it. Tables' unneeded files are now [kept for a day](../kept-files.md) in room that counts as free, and a recovered catalog takes them back.
Before it goes on, `weft recover` looks for that catalog's files on all disks, lists the tables and models that would lack some, and asks.

**What is left.** A catalog that is older than a day, or than what the disks had room for, still names deleted files, and so does any that names superseded checkpoints. The operator is told which, and chooses.
The list goes by the length of each data file and does not read it. It cannot ask nodes that joined after that catalog, so it may name a table that turns out whole.

**Cost.** Disks look fuller to `df`, and a dropped table's bytes stay on them for a day.
