# A pause of the leader made a stopped job end without publishing its result

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the simulation of training
- **Reproduction:** none
- **Test:** `ActivityWatchTest.aPauseOfTheGatewayIsNoStandstillOfItsWork`

**How it showed.** In the simulation of training, at seed 5100797 with tags. The leader's clock leapt forward, as after a pause, while it was ending a job that had been stopped.
The job ended unpublished and said that its last version could not be read, although the leader had just found it readable. No version was lost, and `PUBLISH` would have worked.

**Cause.** A stop gives up the judging once that has stood still for 20 s. `ActivityWatch` counted the time in which its own gateway had stood still.

**Fix.** The time between two of its looks counts for at most 5 s. So a pause is no standstill, and a gateway that looks only seldom still sees a real one.
The test failed without the fix, and the seed passes with it. The limits on failing tries and on scans still count a pause, since they bound how long a user waits. This was not tried on real processes.

**Cost.** A gateway that is paused again and again reports a standstill later.

**Second look.** By reading, the watch's time never goes back and grows with every look, so a real standstill is still seen. Nothing was found.
