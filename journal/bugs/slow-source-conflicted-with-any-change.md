# A `MERGE` whose source took over 30 s conflicted with every other change

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `FileSplitSourceTest.theTargetOfAChangeWaitsForTheKeysOfASourceThatTakesAllNight`

**How it showed.** A `MERGE` of one key, from a slow aggregate, failed for an `UPDATE` of another row.

**Cause.** The target's scan waited 30 s for the join's keys, and keys that came later were never noted.

**Fix.** It waits for a day. The test checks only that, since showing the conflict takes over half a minute. It was not run without the fix.

**Cost.** The target's scan no longer starts beside a source that is slower than 30 s.
