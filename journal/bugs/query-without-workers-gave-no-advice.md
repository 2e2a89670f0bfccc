# With all workers down, a query failed without saying that it can be retried

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the promises, on 8d073bea
- **Reproduction:** none
- **Test:** `WorkerWaitTest`

**How it showed.** On a dedicated gateway, a query failed after five minutes with "Insufficient active worker nodes", and no advice.

**Cause.** `WorkerWait` passed on the engine's own error.

**Fix.** It now says that nothing was changed, and that the statement can be retried. The error's code is the same. The tester's case showed the bug on the old code; the new test was run only with the fix.

**Cost.** None.

**Second look.** By reading, the change only rewords the error of the wait and keeps its code, and its test does not depend on the machine's speed.
