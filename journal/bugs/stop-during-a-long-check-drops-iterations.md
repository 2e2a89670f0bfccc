# `STOP TRAINING` drops the iterations since the last commit if a scan for held-out rows outlasts it

- **Area:** jobs
- **Class:** PROMISE
- **State:** open
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `JobEndingTest.aStopDuringALongScanForHeldOutRowsLosesNoIteration`
- **Known issue:** `STOP TRAINING` during a scan for held-out rows that takes over 15 s more ends the job at its last committed version, and drops the iterations since. To keep them, stop the job once `system.jobs` no longer shows "scoring the held-out rows".

**How it showed.** By reading, and then in the test. A stop promises to lose nothing. No committed version is at risk, and the same job computes the same iterations again.

**Cause.** A version at which a check is due is scored before it is committed, and no later one can be committed before it. A stop [gives such a scan 15 s](stop-waited-for-a-scan-of-held-out-rows.md), and then ends the job at its last committed version.
The scan is that of a job's first check, or of every check if `holdout_rows` is 0.

**Fix.** None yet, and neither way was built. Waiting for the scan would bring back the stop that takes an hour. Committing the version unscored would let a stop change where training ends early, which is promised to depend on the definition and the rows alone,
unless the next job made up for the check before it went on. That needs a version's verdict to be recorded after the version, and is the fix that is left to try.
We read through what it would change. `VersionCommitter` puts the loss into the version's history and its `HoldoutTrend` into its record, and neither can be amended. The next job would have to check its first version on the stopped job's rows, which are no longer kept for it,
and a clone or a restore of that version would owe the check too. Without `patience` no verdict hangs on the check, but the best version and the history would still depend on the stop. None of this is a small change, so none was made.

**Cost.** None.
