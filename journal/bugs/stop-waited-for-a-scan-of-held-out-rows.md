# `STOP TRAINING` could not stop a job that was scanning for its held-out rows

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H5, which holds [if it accepts an earlier stall](../promise-checks.md#all-outside-scripts-on-ae213a6a)
- **Test:** `StuckWorkTest.aStopEndsAJobWhoseScanForHeldOutRowsNeverEnds`, `JobEndingTest.aStopWaitsForScoringButNotForALongScanOrAStandstill`

**How it showed.** The job stayed stalled after the stop, and its model could not be dropped or altered.

**Cause.** The driver's patience counted only after a judging had failed, and nothing interrupted one that went on. A check during the job had no limit either.

**Fix.** The driver tells the state machine whether such work is a scan, and whether it gets on. After a stop, scans get 15 s in all, and any judging is cancelled once it has stood still for 20 s. The job then ends unpublished.
After the end of an interval a scan gets ten minutes, unless it stands still. Scoring that gets on is waited for, as before. On ad0d0f4c the reproduction fails, and so does `StuckWorkTest`: the job never ends. `JobEndingTest` failed when `Curfew` never cut the judging short.

**Cost.** A result whose judging needs a longer scan than that is not published, and `ALTER MODEL` must do it. A job that has reached its target now waits out a fault for as long as it lasts, where it used to end unpublished after ten minutes.

**Second look.** By reading, a scan that stands still for 20 s after the end of an interval, as beside a paused node, costs the result its publication. The version is kept, and the job says that it was not scored.
