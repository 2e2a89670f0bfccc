# Files that could not be fetched starved the repair of last copies

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q7)
- **Reproduction:** none
- **Test:** `StoreNodeTest.filesThatCannotBeReachedDoNotHoldUpTheRepairOfOthers`

**How it showed.** With two workers down, a third with an old disk did not fetch files whose last holder was up.

**Cause.** Groups without a source came first, and each pass ended after 16 failures.

**Fix.** In `RepairQueue` the groups take turns, and one whose last file failed goes behind all others.
