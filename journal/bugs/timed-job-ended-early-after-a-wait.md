# After one long wait, a timed job ended long before its time

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X5)
- **Reproduction:** X5
- **Test:** `GrantPolicyTest.aTimedJobUsesItsWholeTimeAfterOneLongWait`

**How it showed.** A job of 110 s, whose first check waited for 48 s, was finished after 64 s.

**Cause.** `GrantPolicy` took the wait for the time of an iteration, and fixed the last iteration by that.

**Fix.** The end is fixed only if the lesser of the last two measurements also puts the deadline near. Those leave out the time in which nothing was granted.

**Cost.** A job whose iterations slow down just before its deadline may overrun by the few that were granted.
