# One node whose syncs are slow, but take under 30 s, holds up every commit of a job

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** reading the code for the cause of a run with slow syncs (seed 92028), on a84f818c
- **Reproduction:** none
- **Test:** `JobStateMachineTest.aNodeWhoseDiskAloneIsSlowIsLeftOutAsSoonAsAPausedOne`, `SickAndAbsentNodesTest.aLeaderWithSlowSyncsHandsOverAndIsTakenBack`

**How it showed.** In [a run of `weft faults`](../promise-checks.md#after-the-third-batch-of-fixes), one gateway's syncs were slow for 34 s, and no version was committed for 42.8 s. The target is 30 s if a node stands still altogether.
In the six such faults of seed 92401 the slow node was never left out of the job.
Seed 92028 was run again on a26e709f, on three cores, and all 22 promises were kept. The slow gateway was the leader, and stayed so. No version was committed for 35.2 s, and three writes failed after 30 s with the error that says to retry.
At one sound gateway, at which five writes were waiting, reads of `system.jobs`, of a model's versions and of a table also waited until the fault ended, for up to 28 s. Why was not traced; the other sound gateway answered them.

**Cause.** A version is committed once every node has saved its share, and a node keeps one of the two copies itself, which takes a sync of the file and one of its folder. Its iterations stay fast, so it is no laggard.
`DiskMonitor` reports trouble only when one sync has taken 30 s, and `Attempt` gives up on a save only after a minute without progress.

If that node leads, the commit also waits for its copy of the manifest and for its log, since Ratis commits nothing that the leader has not synced. So does every other change to the catalog.
Its heartbeats need no disk, so nobody calls an election, and `LeaderHandover` goes by the same 30 s.

**Fix.** The `Judge` compares each node's syncs with its peers'. A job [leaves a node that is found sick](../leaving-and-joining.md#who-decides), and such a gateway hands over the lead.

**Cost.** None.

**Second look.** With syncs of 8 s on one of two real nodes, a job committed nothing for the half minute that they lasted, and went on without loss afterwards. By reading, the test runs on a simulated clock, and cannot fail by chance.
