# Statements run out of memory when nodes' clocks are months or years apart

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** the project's own test of a reset clock
- **Reproduction:** none
- **Test:** `WrongClockTest.itsStatementsThenStillRunOnTheOtherNodes`

**How it showed.** An `UPDATE` through a gateway whose clock stood in 2010 failed with HTTP status 500, and that gateway logged `OutOfMemoryError`. A difference of two days does no harm.

**Cause.** Trino merges the tasks' series of processor time by their wall clocks, into two arrays that span from the earliest start to the latest end. At one bucket a second, that is 40 MB for each month.

**Fix.** None was tried yet. The merge needs a mend that bounds its number of buckets.

**Until it is fixed.** Set the node's clock right.
