# A `MERGE` whose source took over 30 s conflicted with every other change

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `FileSplitSourceTest.theTargetOfAChangeWaitsForTheKeysOfASourceThatTakesAllNight`

**How it showed.** A `MERGE` of one key, from a slow aggregate, failed for an `UPDATE` of another row.

**Cause.** The target's scan waited 30 s for the join's keys, and keys that came later were never noted.

**Fix.** It waits for a day. The test checks only that, since showing the conflict takes over half a minute. It fails with the 30 s put back.

**Cost.** The target's scan no longer starts beside a source that is slower than 30 s.

**A second tester** looked for a scan that now waits for ever. On three nodes, 406 changes ran, drawn from nine forms of join and subquery, 19 sources and three layouts. The sources included empty ones, limits, shared results and the target itself. All but three ended within 25 s. Those compared over a billion pairs by `IS NOT DISTINCT FROM` on a busy machine, and the one that was repeated alone took 9 s. A source that failed ended its statement at once. A `MERGE` with a source of 27 s outlasted a killed node and an `UPDATE` of another row.
