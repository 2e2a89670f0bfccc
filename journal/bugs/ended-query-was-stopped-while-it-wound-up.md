# A query that had ended was stopped once more while it wound itself up, and the node logged an error

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises
- **Reproduction:** none
- **Test:** `CheckpointAgentTest.aLoopThatWindsSomethingUpRunsToItsEnd`

**How it showed.** In four of [eight runs with faults](../promise-checks.md#after-the-second-batch-of-fixes), nodes logged `Error destroying driver`, seven times in all. The stack traces that were read began with "The query has ended". No client was seen to get a wrong answer or error from it.

**Cause.** The engine interrupts a driver whose task has ended, closes its operators, and then adds its statistics to the task's. A checkpoint never stops a method whose name begins with `close`, but the adding is done under `destroyIfNecessary`.
It has loops, so while all loops had checkpoints it was stopped there. The memory had been given back by then, and only that driver's statistics were lost.

**Fix.** A checkpoint does not stop a method whose name begins with `destroy` either. The test runs a generated loop under both names on an interrupted thread, and its second case fails without the fix. Those seeds were not run again.

**Cost.** None.

**Second look.** By reading, the engine's methods of that name only clean up, and no user can name a generated method, so no query escapes that way.
