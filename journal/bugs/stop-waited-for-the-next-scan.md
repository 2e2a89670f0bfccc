# `STOP TRAINING` could not stop a job with `commit_every` that waited for its next spool

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Reproduction:** C12, which holds now
- **Test:** `JobEndingTest.aStopSavesAllThatWasComputedFromTheLastSpoolAndCancelsTheNextScan`, `JobEndingTest.aStopEndsAJobWithinSeconds`

**How it showed.** The statement waited for as long as the scan lasted, or for ever if that kept failing.

**Cause.** A version can be saved only if that is known before its iteration is granted. So a stop asked for one more iteration, which had no batch yet.

**Fix.** A spool's last iteration is held back until the next spool is there, unless it is to be saved anyway. A stop thus always has an iteration left to save, and loses no work.
The cousins are mended in one place: `JobStateMachine.windDown` looks at a stop and at the deadline after every event, in every phase, and `Curfew` holds its limits. The end of a job is now a phase too (`Finish`), and cancels all that is under way.
The test stops a job that is backing off, opening, sampling, computing, waiting for a node, committing, checking, or computing a lost version. The tests were written with the fix and were not run without it; the reproduction fails on ad0d0f4c.

**Cost.** After a stop, nodes that make no progress are waited for 5 s, or for three iterations or commits, or for a fifth of the unsaved time, whichever is longest. Then the unsaved work is given up. A job that is stopped before its first attempt has opened makes no version 0.

**Second look.** Read for a slow but healthy job that loses work. One whose last save takes over three times the estimate, and longer than the other two limits, does lose what was unsaved; no confirmed version is at risk.
