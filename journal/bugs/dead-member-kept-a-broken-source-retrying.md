# Beside a dead member, a job whose source failed inside the engine tried again for ever

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `AttendanceTest`

**How it showed.** By reading. The test of the rule fails without the fix; no real process was run for it.

**Cause.** [A failure counted](failing-source-was-scanned-for-ever.md) only while all members were up, and a dead one stays a member until it is drained.

**Fix.** An internal error of the source's query, with no fault of the cluster among its causes, also counts once the same nodes have been up for ten minutes. The fifth fails the job.
A query that exceeds a limit still waits for the member, whose memory may be what it lacks, and so does the start of a scheduled run. Both say why.

**Cost.** None.

**Second look.** By reading the change, a node that is up or down at another look begins the ten minutes again, and a limit never counts beside a dead member. Nothing was found.
