# A job that starts, or starts again after a fault, takes in a node that is still starting, and waits for it

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises
- **Reproduction:** none
- **Test:** `JobStateMachineTest.aNewNodeIsNotTakenInAfterAFaultEitherUntilItsKernelsAreCompiled`, which shows the cause and times no commit

**How it showed.** In [a run of `weft faults`](../promise-checks.md#after-the-third-batch-of-fixes) (seed 91907, four nodes and their clients on four cores) no version of one model was committed for 83.6 s, where the target after a kill is 15 s.
A gateway had been restarted, and a second one stood still for a collection of 7.8 s, which ended the job's attempt. The next attempt took in the restarted gateway, whose kernels were still not all compiled 52 s later.
The slowest node then needed 23.65 s for an iteration instead of 0.18 s. A second job, on two nodes, committed all the while.

**Cause.** The job passed over the nodes whose kernels were not compiled only when it decided whether to interrupt a running attempt. A new attempt was offered all nodes that were alive and not banned.
The planner counts a node that has not been measured as a typical one.

**Fix.** `Roster` offers a starting node only if the model does not fit without it, or if most nodes are starting. It joins the attempt once it is warm.
A job's first attempt still takes all, since the nodes of a new cluster get warm one by one.

**Cost.** None.
