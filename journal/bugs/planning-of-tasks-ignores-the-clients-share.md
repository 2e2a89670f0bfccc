# The planning of a task was not held to the clients' share of a node that trains

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `HostileClientsTest.soAreRowsThatAreComputedWhileTheirTaskIsPlanned`

**How it showed.** `SELECT * FROM (VALUES strpos(rpad('', 9000000 + random(2), 'a'), rpad('', 900000, 'a') || 'b'))` was never paused, and took a whole core from training until it was cancelled.

**Cause.** Those rows are computed while their task is planned. `PlanningThreads` charged that time to the quota, but did not hold it back, because a planning that waits keeps its core in a rotation that the scans of training share.

**Fix.** Once the planning of a client's task has used two seconds of processor time, a second `TurnRunner` takes it over. That has a rotation of its own, and pauses for the quota as the turns of clients' splits do. The test failed without the fix, as a known bug, when it looked at five dumps of the threads; it now waits for one that shows the pause.

**Cost.** A task that takes over two seconds to plan is planned more slowly while its node trains.

**Second look.** Read, and nothing found. A planning that is held has given up its place and its core among those that training's scans use, and the system's own tasks are never taken over.
