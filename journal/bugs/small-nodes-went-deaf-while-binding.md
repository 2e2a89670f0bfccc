# A worker of one core answered no call while it bound a job's program, so the sample was drawn on few nodes

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H1, which holds now: no scan failed, and the sample was drawn on all four workers
- **Test:** `BackgroundStartsTest`, `JobStateMachineTest.aNodeThatBindsTheProgramForLongHasNotFallenSilent`

**How it showed.** After a restart, a job's early scan failed unlogged, its second ran on a quarter of the nodes, and an attempt was lost to a node that had "fallen silent".

**Cause.** The program was bound on the virtual thread of the call, which kept the node's only carrier thread for seconds.

**Fix.** `BackgroundStarts` starts a run on a thread of its own, and the call answers within two seconds that the node is still starting. The driver counts that as a sign of life. A failed early scan is logged. The cousin, the sorting of a segment of sampled rows, has left its virtual thread too. `BackgroundStartsTest` failed with the start on the caller's thread, and on a virtual one. The state machine's test failed when a start was no sign of life. The reproduction fails on ad0d0f4c.

**Cost.** The answer to `job.start` has three values in place of two, so nodes of this build and of older ones cannot share a job.

**Second look.** By reading, a start that ends after its attempt was closed is refused, and one that never ends does not hold the job for ever, since a sign of life is not progress. Nothing was found.
