# A write to a shared folder was confirmed before its files were synced

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E4, which holds now
- **Test:** `LakeFolderTest.aWrittenFileIsSyncedWithTheNamesOfAllItsFolders`, `LakeFolderTest.aDeletionIsSynced`

**How it showed.** After a loss of power, a confirmed Parquet table was gone, and an Iceberg table could not be read at all.

**Cause.** Trino's local file system never syncs. Weft synced only the commit record.

**Fix.** `SharedFileSystem` replaces it. It syncs a file when that is closed, every folder on the way to it, and a folder after a deletion. The test counts the syncs that the JVM records; the reproduction stops a real file system.

**Cost.** One sync for each file and for each folder above it. The effect on speed was not measured.

**Second look.** Every way in which `SharedFileSystem` writes or deletes was read, and each syncs before it returns.
