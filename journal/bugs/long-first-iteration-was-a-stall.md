# A healthy first iteration was shown as a stall

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a run on 997 nodes
- **Reproduction:** none
- **Test:** `JobStateMachineTest.aLongFirstIterationIsNoStallWhileTheNodesWork`

**How it showed.** `system.jobs` called a job stalled during the first iteration of two attempts, while all its nodes were at work.

**Cause.** A job counted as stalled after three iterations' time without finishing one. Before any had been timed, that was the planner's guess, which knows nothing of loading, connecting or shared cores.

**Fix.** Until an iteration has been timed, `Patience` also counts the arithmetic that nodes report as progress.

**Cost.** None.
