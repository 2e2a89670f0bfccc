# The planning of a task is not held to the clients' share of a node that trains

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `HostileClientsTest.soAreRowsThatAreComputedWhileTheirTaskIsPlanned`
- **Known issue:** An endless expression in the rows of a `VALUES` takes a whole core from training until its query is cancelled. End it with `kill_query`, or set `query_max_run_time`.

**How it showed.** `SELECT * FROM (VALUES strpos(rpad('', 9000000 + random(2), 'a'), rpad('', 900000, 'a') || 'b'))` is never paused.

**Cause.** Those rows are computed while their task is planned. `PlanningThreads` charges that time to the quota, but does not hold it back.

**Fix.** None yet. [A statement's own planning is held](planning-ignored-the-clients-share.md). We did not try the same for tasks, because a planning that waits keeps its core in a rotation that the scans of training share, and would hold those up. Clients' tasks need a rotation of their own first.

**Cost.** None.
