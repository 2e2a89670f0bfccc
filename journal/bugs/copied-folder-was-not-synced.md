# A folder that was copied into place was empty after a loss of power

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 19a2af73
- **Reproduction:** none
- **Test:** `MountedDiskTest.aFolderThatWasCopiedIntoPlaceSurvivesALossOfPower`, `FolderSyncTest`

**How it showed.** A gateway ran for two minutes on a copied folder, lost power, and had no `identity.json`. By hand, on ext4 that was shut down without a flush, 19a2af73 came back with an empty identity and both of its two files empty, and did not start.

**Cause.** A node synced what it wrote, and took what it found for durable. `cp` syncs nothing.

**Fix.** `FolderSync` runs before the node joins. It syncs up to 500 files one by one, and beyond that their whole file system with one `syncfs`, so a million files cost one call. The same trial then lost nothing, with 2 files and with 2,002.
Always using `syncfs` would be simpler, but a small node on a shared disk would wait for every other program's writes.

**Cost.** A start waits for whatever was copied to reach the disk.
