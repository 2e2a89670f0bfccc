# `TRAIN` failed with "Job N ended long ago" while its job ran, so that a retry trained twice

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** A4, which holds now
- **Test:** `GatewayDiskTest.aCommitWaitsForASlowDiskAndReturnsOnlyOnceItsGatewayShowsIt`

**How it showed.** It took a gateway whose replica was five seconds behind its own commit.

**Cause.** A commit waited for its gateway's copy to show it, but returned all the same when the wait ran out. Callers look in that copy for what they have committed.

**Fix.** A commit returns only once the copy shows it. It waits for up to half a minute, and then says that the outcome is unknown. That mends every such caller.

**Cost.** A statement through a lagging gateway waits longer.

**Second look.** By reading, every path of a commit on a gateway waits for that gateway's copy.
