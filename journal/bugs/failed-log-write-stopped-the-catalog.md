# One failed write to the catalog's log stopped the catalog until someone restarted it

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B1 and H9, which hold now
- **Test:** `GatewayDiskTest.aFailedWriteToEveryLogNeedsNoRestart`

**How it showed.** After a second of failing writes, or a disk that was full when the log needed a segment, every statement failed for good.

**Cause.** Ratis then refuses every later write, but calls itself alive, and the supervisor believed it.

**Fix.** The state machine hears of the failure, and stops the replica: it applies nothing more, and no answer of it gets out. Another is opened as soon as the disk allows. `/ready` and the clients' errors say that this gateway takes no part.
`weft faults` gained failed writes, failed and slow syncs, and an election on full disks. Two runs on four nodes, with 29 faults of these kinds, flipped catalogs and recoveries, kept every rule.

**Cost.** None.

**Second look.** By reading, no answer of a stopped replica gets out, and its successor cannot open the folder before the log's writer has ended.
