# A grouping could lose rows if NULL filled its table just before a spill

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3, among the fixes that Trino has made since 483 (edb47fc6)
- **Test:** `SpillMendsTest.aGroupingThatHasMemoryTakesItsWholePageWhereverNullComes`

**How it showed.** Only by reading. The test shows the page that is left half done, and nobody has lost a row on a cluster.

**Cause.** The table for one `BIGINT` key did not grow when the new group was NULL. The work on a page with a dictionary then stopped as if it lacked memory, and a spill at that moment replaced the table that the rest went to.

**Fix.** The work is tried once more, which grows the table (`SpillMends.addWholePage`). The test also runs without the mend, and sees the fault there.
