# A gateway whose clock was behind refused reads of recent moments

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of history
- **Reproduction:** `weft faults --seed 7 --nodes 4 --history --kinds wrong-clock-at-start,clock-jump` broke `FAILURES_SAY_RETRY`
- **Test:** `WrongClockTest.itsChangesAndJobsAreDatedByTheOthers`

**How it showed.** `FOR TIMESTAMP AS OF` failed with "is not in the past", even for the date of a version that the same gateway had just committed.

**Cause.** Trino compares the moment with the statement's start, on the gateway's own clock. Versions are dated by the [catalog's time](../catalog-time.md).

**Fix.** `ClockMends` allows for how far the gateway is behind that time.

**Cost.** None.
