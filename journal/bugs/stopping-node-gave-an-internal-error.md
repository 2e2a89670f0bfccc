# A node that was stopped failed others' statements with an internal error

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the core
- **Reproduction:** none
- **Test:** `RetryAdviceTest.soDoTheFailuresOfANodeThatIsStopping`

**How it showed.** With `retry_policy = NONE`, SIGTERM to another node gave "Task ... rejected from ... Terminated", and no advice.

**Cause.** The node ends Trino's pools while its tasks still run.

**Fix.** The gateway explains that failure, and `SERVER_SHUTTING_DOWN`, as a node's, after which the statement can be retried.

**Cost.** None.
