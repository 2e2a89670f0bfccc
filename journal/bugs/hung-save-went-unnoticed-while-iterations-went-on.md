# A job whose save hung went on computing, committed nothing, and gave no reason

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `JobEndingTest.aSaveThatStandsStillEndsTheAttemptAndIsNamedThoughTheIterationsGoOn`

**How it showed.** In the test of the state machine, with a node whose save never ends, as on a disk that hangs. The test failed without the fix. It was not seen on real processes.

**Cause.** Every iteration counted as progress, and none waits for an earlier version's save. A job that chooses its own commits asks for no other while one is open, so it would have noticed only at its end.

**Fix.** A save that has [not moved](stop-gave-up-a-slow-save.md) for a minute, or for the time that the slowest disk may need if that is longer, ends the attempt. The node is named and left out.

**Cost.** None.

**Second look.** By reading, a node is left out only by its own measure of a standstill, and each failed attempt doubles the patience, up to 16 minutes, so a slow disk does not fail for ever.
