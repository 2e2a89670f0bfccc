# A job failed at its first check of the held-out rows, for want of memory that it held itself

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `SmallNodesTest.aJobLeavesRoomForTheChecksOfItsHeldOutRows`

**How it showed.** On nodes with 100 MB for training, a job whose `PREDICT` takes 40 MB failed with "jobs or other requests hold its memory; try again when they have ended". No other job ran, so it would have failed every time.

**Cause.** A pass of over 32 MB is borrowed from what no job holds, and the job was laid out over all that was free.

**Fix.** The job is planned for that much less on each node, and its account sets the rest aside, so that no run can take it but a loan can. If the job does not fit beside its checks, `TRAIN` says so at once.
A check that is dealt to a node on which the job has no part can find that node [filled by other jobs](check-failed-on-a-node-that-other-jobs-had-filled.md).

**Cost.** Such a job has less memory to train in, and may spill more or be refused.

**Second look.** Read. [A run's overdraft](overdraft-took-the-memory-of-a-jobs-checks.md) could take what was set aside, which is mended.
