# A job that shared a node could take memory that was booked for another

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `ShortOfMemoryTest.aRunThatOutgrowsItsBookingSpillsRatherThanTakeAnothersMemory`, `MemoryPoolTest.threadsKeepToTheBookingAndFindWhatTheyWrote`, `MemoryPoolTest.whatCannotBeSpilledOverdrawsAFullyBookedNodeOnlyByATrifle`

**How it showed.** A run that could have kept to its booking by spilling touched more, although another account held all the rest of the node's budget. We have shown this in the executor only, and not with processes.

**Cause.** A run's pool is as large as what was free when it started, and it spilled only when that was full. [`NodeMemory`](jobs-together-exceeded-the-nodes-memory.md) counted its blocks, but was asked only for the rows of keyed tables.

**Fix.** `MemoryPool` asks the run's account before it touches new pages. If that refuses, it uses the pages that it has, and spills. What cannot be spilled may overdraw the node's budget by a thirty-second, since bookings are estimates. Beyond that the run fails for memory as it does when its own pool is full, and the next attempt is laid out for what is really free. All three tests failed without the fix.

**Cost.** On a fully booked node a job that needs more than its estimate now spills, and may lose its attempt, where it took memory that the node did not have.

**Second look.** Read, for the order of locks and for rounds without progress, and nothing found. The account's lock calls nothing, and `victims` imagines the very ranges that `take` may use. A refused run's next pool is no larger than what is then free, and three such failures in a row end the job with their message.
