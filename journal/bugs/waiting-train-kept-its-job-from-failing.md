# A job whose scan was too large for a gateway's heap did not fail while its own `TRAIN` waited for it

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `HeapGuardTest`

**How it showed.** A job whose source had rows of a gigabyte stayed `stalled`, and most tries ended with "A node reached its memory limit". On two nodes, five of eight did, and the job had not failed after 45 s.

**Cause.** `HeapGuard` called a query too large only if no client's query ran on the node, or if it had been restarted once. A scan is never restarted, and a `TRAIN` that waits is a client's query on its gateway.
So every try there counted as crowded out, which a job waits out. The other way round, another job's scan was not seen as company at all, so one that held the memory could have a healthy job called too large.

**Fix.** For the system's own queries, what counts is what the others hold on that node, whether they are clients' or jobs'. Under a tenth of the heap in all, the scan is too large, and the fifth such try fails the job.
Otherwise it was crowded out, and is repeated however often. A scan that the guard stops must also have a quarter of the heap, where it was half. The test failed without the fix, in both directions.

**Cost.** None.

**Second look.** By reading, [memory that no query holds](heap-of-no-query-failed-a-job.md) and [others' spills](others-spills-failed-a-job.md) could still fail a job, and both are fixed. What a waiting split allocated in its last turn counts as held, so a job can stay stalled for as long as such a query lives, but no longer.
