# Statements ran out of memory when nodes' clocks were months or years apart

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the project's own test of a reset clock
- **Reproduction:** none
- **Test:** `WrongClockTest.itsStatementsThenStillRunOnTheOtherNodes`

**How it showed.** An `UPDATE` through a gateway whose clock stood in 2010 failed with HTTP status 500, and that gateway logged `OutOfMemoryError`. A difference of two days does no harm.

**Cause.** Trino merges the tasks' series of processor time by their wall clocks, into two arrays that span from the earliest start to the latest end. At one bucket a second, that is 40 MB for each month.

**Fix.** `ClockMends` widens the buckets, so that the series' starts lie fewer than 512 apart.

**Cost.** Those series are coarser where tasks start over eight minutes apart.
