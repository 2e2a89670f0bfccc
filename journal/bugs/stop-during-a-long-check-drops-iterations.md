# `STOP TRAINING` dropped the iterations since the last commit if a scan for held-out rows outlasted it

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `JobEndingTest.aJobThatMustEndDuringALongScanForHeldOutRowsLosesNoIteration`, `StuckWorkTest.aStopEndsAJobWhoseFirstCheckNeverEnds`, `TrainingSimulationTest`

**How it showed.** By reading, and then in the tests. A stop promises to lose nothing.

**Cause.** A version was scored before it was committed. A stop [gives such a scan 15 s](stop-waited-for-a-scan-of-held-out-rows.md), and then ended the job at its last committed version.

**Fix.** The job now skips the check and commits all that it has. With `patience`, [the next job makes up the skipped checks](../skipped-checks.md) before it trains.

**Cost.** `history` has no held-out loss for a skipped check. A job waits at a check at which its patience may run out, which with `patience = 1` is each. `Version` has a further field, which is stored only if it is not empty.
