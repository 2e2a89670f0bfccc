# A gateway that could not save its term never called another election

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B2, which holds now
- **Test:** `GatewayDiskTest.gatewaysThatCouldNotSaveTheirTermsElectALeaderWithoutTheThird`

**How it showed.** The leader died while the two others could not write. They never elected another, although their disks were soon well.

**Cause.** Ratis ends the thread of the election, and leaves the server a candidate.

**Fix.** A candidate without that thread is reopened. The thread is found by its name, which the test guards; a time limit would have ended every election on a slow disk.
That alone would not do, since [a restarted gateway waits for the dead one](restart-with-a-gateway-down-stops-the-catalog.md). But a process's memory cannot be put back as a disk can. It remembers the old replica's term and how far its log was flushed, and nothing was acknowledged before it was flushed. If the reopened log reaches that far, the new replica counts as caught up, and votes in later terms only.

**Cost.** None.

**Second look.** The claim that nothing is acknowledged before it is flushed was checked against Ratis's source, and [was false in one case](follower-acknowledged-entries-it-never-wrote.md), which is now fixed. By reading, a cut log, a clone and an abandoned history all send the new replica through the full rule.
