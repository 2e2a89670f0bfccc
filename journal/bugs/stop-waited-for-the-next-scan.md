# `STOP TRAINING` could not stop a job with `commit_every` that waited for its next spool

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C12, which holds now
- **Test:** `JobEndingTest.aStopSavesAllThatWasComputedFromTheLastSpoolAndCancelsTheNextScan`, `JobEndingTest.aStopEndsAJobWithinSeconds`

**How it showed.** The statement waited for as long as the scan lasted, or for ever if that kept failing.

**Cause.** A version can be saved only if that is known before its iteration is granted. So a stop asked for one more iteration, which had no batch yet.

**Fix.** A spool's last iteration is held back until the next spool is there, unless it is to be saved anyway. A stop thus always has an iteration left to save, and loses no work.
The cousins are mended in one place: `JobStateMachine.windDown` looks at a stop and at the deadline after every event, in every phase, and `Curfew` holds its limits. The end of a job is now a phase too (`Finish`), and cancels all that is under way.
The test stops a job that is backing off, opening, sampling, starting its nodes, computing, waiting for a node, saving, committing, checking, or computing a lost version. Without the holding back, the test of the last spool failed. When a stop only asked the nodes for a last version, the other failed in eight of its twelve states; in the others that is enough. That run showed that its job was never left in the opening, which it now is. The reproduction fails on ad0d0f4c.

**Cost.** After a stop, nodes that make no progress are waited for 5 s, or for three iterations or commits, or for a fifth of the unsaved time, whichever is longest. Then the unsaved work is given up. A job that is stopped before its first attempt has opened makes no version 0.

**Second look.** A tester read for a slow but healthy job that loses work. One whose last save takes over three times the estimate, and longer than the other two limits, did lose what was unsaved. [That is fixed](stop-gave-up-a-slow-save.md).
