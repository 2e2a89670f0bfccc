# A job failed when other queries' spills, or stored files, had filled a disk

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `BoundedSpillsTest.aJobsScanIsBlamedOnlyForADiskThatItHasFilledItself`

**How it showed.** By reading. Five scans in a row that found no room to spill failed the job, although a job is to wait out a fault of the cluster. The test fails without the fix; no real process was run on a full disk.

**Cause.** Every refusal to spill had the code of a query that exceeds a limit by itself.

**Fix.** `BoundedSpills` counts what each of the system's own queries has spilled. A scan is too large only if it has nine tenths of the node's spills, and at least 256 MB. Otherwise it is repeated, and `system.jobs` says why. Clients' errors are as they were.

**Cost.** A job whose scan must spill waits, until it is stopped, on a disk that never has 256 MB for that.

**Second look.** By reading the change, a query's count goes when its spills are freed, and clients' errors are unchanged. Nothing was found.
