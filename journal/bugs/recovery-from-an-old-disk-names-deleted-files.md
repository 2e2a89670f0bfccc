# A recovery from an old, damaged or half-filled disk can name files that were deleted

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `OldDiskRecoveryTest.theFileThatTheRecoveredCatalogNamesIsStillThere`
- **Known issue:** If `weft recover` goes on from an old copy of a gateway's disk, a damaged log, or the part that an empty gateway had been sent, tables and models that have changed since may fail to be read. Restore those from a backup.

**How it showed.** The documents admitted it. In the test, a gateway's disk is copied, a file is dropped and deleted, and the catalog is recovered from the copy. It names the file, which no node has. The read fails, and no answer is wrong.

**Cause.** Files are [kept for the catalog that each gateway has](recover-found-its-files-collected.md), but not for every one that it has ever had.

**Fix.** None is possible. Nobody tells the cluster that a disk is copied, so until the recovery this is step for step the history of a sound cluster, in which a drop must free its space. A log can likewise be cut, or a filling broken off, at any revision.
To be ready for all of them the cluster would have to keep every file for ever. Refusing such a catalog would lose the tables that have not changed, too. What could be done was to [prefer a whole catalog](half-filled-gateway-passed-for-a-whole-one.md) to a half-filled one.

**Cost.** None.

**Second look.** By reading, the argument holds. The known issue was too narrow, since a damaged log or an old copy that is the newest is chosen even beside a whole catalog.
