# One nearly full disk failed every large write

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y5)
- **Reproduction:** none
- **Test:** `MountedDiskTest.aLargeWriteAvoidsANearlyFullDisk`

**How it showed.** With 260 MB free on one worker of four, each large `CREATE TABLE AS` failed, and `weft status` called the disk well.

**Cause.** A draft fails at the reserve and is deleted, so the monitor finds room again, and work does not avoid the node.

**Fix.** A node whose disk refuses a file says that it is nearly full (`CrampedDisk`), so the restarted statement, and new files, avoid it. That lasts ten seconds, and then until 512 MB are free, for five minutes at most.
Calling the disk full instead would have moved the lead, and failed the small writes that still fit on a single node.

**Cost.** The first large write is restarted, and again every five minutes while the disk stays so. A load's pieces are still drafted on its own gateway, whatever room that has.
