# A job or an attempt that ended during a slow sync kept its node from answering for any job

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** reading the code for the cause of a run with slow syncs (seed 92028), on a84f818c
- **Reproduction:** none
- **Test:** `ErrandsTest.cancellingDoesNotWaitForADisk`, `VersionSaverTest.closingDoesNotWaitForADisk`

**How it showed.** In [that run](../promise-checks.md#after-the-third-batch-of-fixes), a gateway sent its heartbeats but answered no calls for over 20 s, not even its own. This fault fits that, but no dump of the threads proves that it was the one.
Both tests failed without the fix. They use a channel that behaves as a file's does; with a real file whose sync `strace` delayed, an interrupt also lasted until the sync had ended.

**Cause.** To interrupt a thread that is syncing a file closes the file, and the thread that interrupts waits for that. A driver cancelled its commit under its own lock, for which its nodes' reports, the status of all jobs and the loop that runs all drivers wait.
A node stopped its saver under the lock that it needs to start or close an attempt of any job.

**Fix.** Both send their interrupts from another thread, and wait at most 0.2 s for it (`Interrupts`). Nothing relied on that wait: an interrupt could always come too late, and the catalog fences a late commit.
When that seed was run again, `system.jobs` answered on the slow leader throughout, but no job ended during the fault, so that run does not test the fix. A job that needs the slow disk [still waits for it](one-slow-disk-holds-up-every-commit.md). The interrupts by which Trino ends a query were not examined.

**Cost.** None.

**Second look.** One of two jobs was stopped while each sync of a real worker took 8 s. It stopped, `system.jobs` always answered within 0.2 s, and both models then trained on to the same fingerprint. By reading, the two tests do not depend on the machine's speed.
