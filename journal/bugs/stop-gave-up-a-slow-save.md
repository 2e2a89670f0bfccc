# `STOP TRAINING` gave up a save that was getting on, and with it the unsaved iterations

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `JobEndingTest.aStopWaitsForASlowSaveAndLosesNothing`, `VersionSaverTest`, `StoreNodeTest.eachPieceThatAPeerTakesIsASignOfProgress`

**How it showed.** By reading, and then in the test: a last save that took over 5 s and three times the one before it was dropped, though a stop promises to lose nothing. So was one at the end of an interval, after 15 s. No confirmed version was at risk.

**Cause.** A node reported a save only when it was done, so a slow save looked like a node that stood still.

**Fix.** Each write to a file, and each piece that a peer takes, tells the saver's `ProgressWatch`, and a node reports for how long its save has not moved. A save that moves is progress, for a stop and for the attempt's own patience.
A sync shows no progress, so a save that is under way also gets the time that the store allows the slowest disk: 10 s, and one more for each 10 MB. The commit after it gets three times what that save took.
The tests failed without the fix. No real process was run on a slow disk.

**Cost.** A stop waits that long for a save that hangs, where it waited 5 s. The nodes' reports have one more field.

**Second look.** By reading, a save that stands still stops counting as progress, and a node that falls silent loses the allowance for its sync after 3 s, so the wait has a bound. A stop can still [drop iterations during a long check](stop-during-a-long-check-drops-iterations.md).
