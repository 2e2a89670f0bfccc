# A job failed for good if its scan had stood in a queue for two minutes

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the core, by reading
- **Reproduction:** none
- **Test:** `SourceFailuresTest.anErrorThatTheEngineHasNamedGoesByItsCode`

**How it showed.** Only in the test. Trino's internal client sends no heartbeat until its query is dispatched.

**Cause.** Trino counts `ABANDONED_QUERY` as the user's error, and those were final.

**Fix.** It counts as a fault of the cluster, and the scan is repeated.

**Cost.** None.
