# `TO VERSION` took a search for its own job

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M306)
- **Reproduction:** none
- **Test:** `SearchTest.toVersionDoesNotTakeASearchForItsOwnJob`

**How it showed.** Beside a search `FOR 300 ITERATIONS`, `TO VERSION 300` succeeded at version 40.

**Cause.** Only the active job's target was compared, which for a search is its budget.

**Fix.** A search is passed over, so the statement is refused as beside any other job. The finder's case now holds, and the test fails on bcc05fe3.

**Cost.** None.
