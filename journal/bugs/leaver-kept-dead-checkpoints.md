# The balancer moved a job's files, and the nodes that gave them up kept them for a day

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** `weft bench night`
- **Reproduction:** none
- **Test:** `GroupBalancerTest.groupsThatHoldMostlyAJobsFilesMoveOnlyOnceThoseAreGone`

**How it showed.** After five minutes of a night, the four nodes' `kept` folders held 146 MB of a job's files, beside 51 MB of tables'. That room counts as free, so no write failed.

**Cause.** The balancer weighs only tables' files, but a move copies all of a group's, and the open groups hold the job's latest vectors too. A leaver keeps all its copies, [in case the others go bad](drain-trusts-copies-that-went-bad-after-their-check.md),
and never learns that those files were garbage a minute later. [The chase of small appends](balancer-chased-small-appends.md) made most of the moves.

**Fix.** A group is moved to even out only while at least half of its bytes are tables'. We saw the test fail without this.

We first had the leader tell each leaver which of such copies had become garbage ("Let a leaver drop a job's files when their holders do"), and took that back. The store's simulation demands that no kept copy goes while it has room and time,
and 11 of its 30 schedules with recoveries failed on that. The design would need a looser rule there. Not keeping a job's files at all would be wrong, since a published version is marked like a checkpoint.

**Cost.** Tables' files are not evened out while they share a group with more bytes of models. The leavers of drains, of repairs and of strays still keep a job's files for a day, and so may those of a move, up to the tables' bytes.
