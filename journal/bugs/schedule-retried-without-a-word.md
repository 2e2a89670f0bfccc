# A schedule whose refusal came as an error of the cluster tried again for ever, and said nothing

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C15, which holds now
- **Test:** `StuckWorkTest.aLostFileOfTheSourceFailsAJobAndSkipsAScheduledRun`, `StuckWorkTest.aSourceThatHasOutgrownTheMemoryFailsAJobAndSkipsAScheduledRun`

**How it showed.** With a lost file, or a job too large for the catalog, `next_run` stayed in the past and `skipped_because` stayed NULL.

**Cause.** Every `ClusterException` counted as passing.

**Fix.** A schedule uses the jobs' `Diagnosis`. A lost file, or a `TransactionTooLarge`, skips the run at once, and a source that exceeds a limit skips it the fifth time. A passing fault is tried again with pauses of up to 8 s, and after 5 s `late_because` says why.
That is a column of its own, because `skipped_because` says that a time will never run. A reason is cut to 1,000 characters, so that it can always be recorded. On ad0d0f4c the reproduction fails, and so does `StuckWorkTest`: the jobs never end, so the checks of the schedule are not reached. Only the reproduction has the job that is too large.

**Cost.** `SHOW SCHEDULES` has a new last column, `late_because`. A schedule's record has the new field `lateBecause`, whose absence means that it is not late.

**Second look.** A tester read for a refusal that is neither skipped nor explained. None was found.
