# A job whose early iteration took over 16 minutes began it again for ever

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `JobStateMachineTest.anEarlyIterationThatTakesFarLongerThanPlannedEndsAtLast`

**How it showed.** By reading, and then in the test, on a clock of its own: version 0 takes 40 minutes, and no attempt lasts over 16.

**Cause.** An attempt is given up when its nodes finish nothing for a minute, or for twenty planned iterations. The plan prices only a steady iteration. Each failure in a row doubled the wait, but only four times.

**Fix.** Attempts that stood still go on doubling it. Other failures keep their bound, so that a job which has lost many nodes still notices a hang. The time that is thrown away grows only in step with the iteration.

**Cost.** A job that truly hangs six or more times in a row is begun again later each time. `STOP TRAINING` and the end of its interval do not wait for that.

**Second look.** By reading, the longest wait cannot overflow, and progress resets it. A new leader begins the doubling again, which costs time only.
