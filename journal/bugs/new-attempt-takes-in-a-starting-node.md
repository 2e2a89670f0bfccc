# A job that starts, or starts again after a fault, takes in a node that is still starting, and waits for it

- **Area:** jobs
- **Class:** PROMISE
- **State:** open
- **Found by:** the check of the promises
- **Reproduction:** none
- **Test:** `JobStateMachineTest.aNewNodeIsNotTakenInAfterAFaultEitherUntilItsKernelsAreCompiled`, which shows the cause and times no commit
- **Known issue:** A job that starts, or meets a fault, while a restarted node is still compiling its code runs at that node's pace until it is done. On overloaded cores that cost over a minute without a commit. The weights are right, and the job speeds up by itself.

**How it showed.** In [a run of `weft faults`](../promise-checks.md#after-the-third-batch-of-fixes) (seed 91907, four nodes and their clients on four cores) no version of one model was committed for 83.6 s, where the target after a kill is 15 s.
A gateway had been restarted, and a second one stood still for a collection of 7.8 s, which ended the job's attempt. The next attempt took in the restarted gateway, whose kernels were still not all compiled 52 s later.
The slowest node then needed 23.65 s for an iteration instead of 0.18 s. A second job, on two nodes, committed all the while.

**Cause.** `JobStateMachine` passes over the nodes whose kernels are not compiled only when it decides whether to interrupt a running attempt. When it opens an attempt, it offers the planner all nodes that are alive and not banned.
The planner counts a node that has not been measured as a typical one.

**Fix.** None has been tried. Such nodes could be offered only if the others will not do, as banned nodes are. But the nodes of a new cluster finish compiling at different moments, so its first job would then start on a few and be laid out again and again.
A job that asks for a number of nodes needs a rule too.

**Cost.** None.
