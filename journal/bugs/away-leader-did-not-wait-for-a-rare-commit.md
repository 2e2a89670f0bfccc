# An announced absence cost iterations if the job's `commit_every` was large

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** none
- **Test:** `JobStateMachineTest.anAnnouncedAbsenceCostsNoIterationHoweverSeldomTheJobCommits`

**How it showed.** By reading, and then in the test: a job went on for eight minutes, and a leader waits for one.

**Cause.** A job gave way only at the next multiple of `commit_every`.

**Fix.** For an absence, it commits at once if that multiple is over 30 s away.

**Cost.** One version that is no multiple.
