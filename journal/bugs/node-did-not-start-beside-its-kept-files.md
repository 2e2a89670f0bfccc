# A node did not start on a full disk, though its kept files could give way

- **Area:** store
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y11)
- **Reproduction:** none
- **Test:** `MountedDiskTest.keptFilesGiveWayToANodeThatStartsOnAFullDisk`

**How it showed.** Each start ended with "No space left on device", beside 431 MB of kept files.

**Cause.** The node rotated its log before it knew of those files.

**Fix.** `StartingRoom` lets them give way first. A node whose disk has neither room nor kept files still cannot start.
