# A gateway did not start on a full disk that had no kept files

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** reading, and then a test with real processes
- **Reproduction:** none
- **Test:** `MountedDiskTest.aGatewayStartsOnAFullDiskThatHasNoKeptFiles`

**How it showed.** Another program filled the disk while the node was down. The gateway then waited, with an empty log.

**Cause.** A replica of the catalog must write in order to start, and only kept files could give way.

**Fix.** Each node holds 8 MB in a file `ballast`, which it deletes when it starts with less than that free. It is written again at a start with room.

**Cost.** 8 MB on each node. It does not help if the other program takes that room too.
