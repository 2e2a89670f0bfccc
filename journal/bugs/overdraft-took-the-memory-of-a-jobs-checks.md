# A run that overdrew its node's memory by a trifle left too little for its job's own checks

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `NodeMemoryTest`

**How it showed.** By reading. On a fully booked node, a run that cannot spill may touch 1/32 more than the budget, and keeps that until it ends.

**Cause.** A loan was made only from what no run held, so the overdraft came out of [what was set aside](job-held-the-memory-of-its-own-check.md), and the next check would fail the job.

**Fix.** What has been set aside can always be lent. Runs and loans together still stay within the overdraft. The test fails without the fix.

**Cost.** None.

**Second look.** Read: what runs can have is as before, and loans exceed neither what is free nor what was set aside, whichever is more. The fix was taken out, and the test failed.
