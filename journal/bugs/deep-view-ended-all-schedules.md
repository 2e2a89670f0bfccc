# A view that was too deep to analyse ended all schedules, in silence

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C9, which holds now
- **Test:** `StuckWorkTest.aSourceThatHasGrownTooDeepSkipsItsOwnRunsOnly`, `BackgroundLoopTest`

**How it showed.** The thread of the schedules died of a `StackOverflowError`, and would have done so on each new leader.

**Cause.** Neither the analysis of a model's query, nor `CronRunner`, nor `BackgroundLoop` caught that error.

**Fix.** An analysis that overflows the stack or the heap fails with a message, and the run is skipped. `BackgroundLoop` logs any error and goes on. The cousins: a driver's command is answered whatever it throws, the drivers' own thread starts them afresh,
a node's saver reports its error, and the handler of a call passes any error to its caller. An `OutOfMemoryError` on the threads of a driver, a saver or a schedule ends the node. In a `BackgroundLoop` or in a handler it is logged, as before, and the node ends only if its heap stays full, or if [the catalog or a file was being changed](node-went-on-with-a-half-done-change.md). On ad0d0f4c the reproduction fails, and so does `StuckWorkTest`: the schedule gives no reason. `BackgroundLoopTest` failed when the loop caught exceptions only.

**Cost.** None.

**Second look.** Tests showed that an error still ended the store's threads, and that the catalog went on after running out of memory. [Both are fixed](catalog-went-on-after-running-out-of-memory.md).
