# A node that joined a job after another could cut other frames than the rest

- **Area:** executor
- **Class:** HANG
- **State:** fixed
- **Found by:** [reading](../turns-and-grids.md#a-second-reader) all that the nodes of a run must agree on
- **Reproduction:** none
- **Test:** `ScheduleStreamTest`

**How it showed.** Only in the test. After a join, the first nodes made eight frames of one iteration, and the newcomer two of four. Messages are addressed by a frame's number, so they would have waited for each other,
or taken one iteration's message for another's. That was not run on a cluster. It needs a job with over 300 billion operations for each node at its start, and fewer after an earlier join. 45dc9e81 has it too.

**Cause.** Frames are short after a change of tiles if an iteration is long. Each node judged that once, by the number of nodes in the layout that it began with.

**Fix.** Each judges by the layout that holds.

**Cost.** None.
