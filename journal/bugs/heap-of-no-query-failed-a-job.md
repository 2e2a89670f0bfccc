# A job failed when a node's heap was full of something that was no running query

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `HeapGuardTest.itIsCrowdedOutByMemoryThatNoQueryHolds`

**How it showed.** By reading. The test, which is told how full the heap is, fails without the fix; no real process was run for it.

**Cause.** A scan that ran out of heap [was called too large](waiting-train-kept-its-job-from-failing.md) unless other queries held memory. A statement that is being planned holds none that is counted.

**Fix.** The guard also empties the caches and measures the live objects. If over half the heap is then more than the scan can have, the scan was crowded out, and is repeated.

**Cost.** A full collection whenever a scan is refused. A scan that itself keeps half the heap from earlier turns without counting it is repeated, and does not fail its job.

**Second look.** By reading the change, it only turns a failure of the job into another try. Nothing was found.
