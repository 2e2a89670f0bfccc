# Any error while a gateway started counted as damage, and its sound catalog was set aside

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B5, which holds now
- **Test:** `GatewayDiskTest.aStartThatFailsOnEveryGatewayKeepsTheLogsAndIsTriedAgain`, `CatalogFolderTest`, `DamagedCatalogTest`

**How it showed.** One start during which no file could be written left all three gateways blank.

**Cause.** The supervisor let Ratis try the folder, and took every exception for damage.

**Fix.** `CatalogFolder` reads the folder itself before Ratis does. Only bytes that were read and fail their checksum, or a gap, are damage. Even then the longest sound history stays in place, and only the damaged files go to `damaged-*`. Any other error is logged, is given to clients as the reason, and is tried again every three seconds.
For one release, `weft recover` also took back a whole catalog that ad0d0f4c had set aside. Only a cluster that has been dead since then could still need that, so it is now a step by hand.
As cousins, each write, sync, rename and deletion of the mending fails in turn, and each file is flipped, emptied and removed in turn, on one gateway and on three. Ratis's own writes are not failed in turn; three tests fail one kind each.
Without the fix the first test fails at its call of `weft recover`, before it looks for folders that were set aside. `CatalogFolderTest` tests new code, so it was never run without it.

**Cost.** Each start reads the log twice, and writes the newest segment and image anew, for which it needs room. A file that gives a read error for good keeps its gateway out until an operator removes it.

**Second look.** The survey was read against Ratis's truncation, rolling and purging, with a crash at each step, and keeps the history in all. It took [a log that contradicts its image](stale-entries-were-kept-beneath-an-image.md) for sound; such a log no longer comes about.
