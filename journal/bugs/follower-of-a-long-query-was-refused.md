# A statement that waited for an equal one was refused after two minutes

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O6)
- **Reproduction:** O6
- **Test:** `AdmissionTest.waitingForAnEqualStatementThatRunsIsNoWaitForASlot`

**How it showed.** It failed with `QUERY_QUEUE_FULL` although no queue was full.

**Cause.** It has no query, and so counted as waiting for a slot.

**Fix.** Its wait does not count while the equal statement runs.

**Cost.** None.
