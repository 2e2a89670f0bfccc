# `system.runtime.queries` showed a committed write as failed

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had recorded it (N29)
- **Reproduction:** none
- **Test:** `TrustingClusterTest.aWriteThatIsCancelledAfterItsCommitIsNotRecordedAsFailed`

**How it showed.** A client cancelled an `UPDATE` instead of fetching its last reply. The rows stayed changed, and the table said `USER_CANCELED`.

**Cause.** It showed the engine's own state, as [the audit log once did](committed-write-was-recorded-as-failed.md).

**Fix.** `QueriesTable` asks `WriteOutcomes`. A committed write is `FINISHED`, and one whose commit had begun has the error `OUTCOME_UNKNOWN`.

**Cost.** None.
