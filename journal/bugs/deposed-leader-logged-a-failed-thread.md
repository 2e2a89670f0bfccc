# A leader that was deposed while it planned logged `Thread job-driver failed`

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises (N97)
- **Reproduction:** none
- **Test:** `ErrandsTest.anErrandThatIsCancelledDoesNotFailItsThread`

**How it showed.** As an error in a gateway's log, with no other effect.

**Cause.** The interrupt made the planner throw, in an errand that nobody answers.

**Fix.** `Errands` ignores the failures of what it has cancelled.

**Cost.** None.
