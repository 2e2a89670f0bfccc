# A few users together can hold every slot for scans or for large results

- **Area:** limits
- **Class:** HANG
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `ResultSlotsTest.fiveUsersWhoReadSlowlyDoNotHoldUpEverybody`
- **Known issue:** Five users who read large results slowly can keep everyone else's large results on that gateway waiting. Ten can do so with scans, and four with large joins. An administrator can end their statements with `system.runtime.kill_query`.

**How it showed.** It is known from [the design of admission](../../training/README.md). The test shows it for large results, and not for the lanes.

**Cause.** One user holds only a share of each kind of slot, but keeps it for as long as the client goes on reading, however slowly.

**Fix.** None. Each slot stands for memory, so no more can be given out. To free one, a statement that is still being read would have to be failed, and an honest slow reader cannot be told from a hostile one.

**Cost.** None.
