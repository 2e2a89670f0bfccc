# One nearly full disk fails every large write

- **Area:** store
- **Class:** PROMISE
- **State:** open
- **Found by:** the outside check of 377fade0 (Y5)
- **Reproduction:** none
- **Test:** `MountedDiskTest.aLargeWriteAvoidsANearlyFullDisk`

**How it showed.** With 260 MB free on one worker of four, each large `CREATE TABLE AS` failed, and `weft status` called the disk well.

**Cause.** A draft fails at the reserve and is deleted, so the monitor finds room again, and work does not avoid the node.

**Until it is fixed.** Free room, or drain its node.
