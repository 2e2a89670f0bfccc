# A write that was cancelled after its commit was recorded as failed

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** A6, which holds now
- **Test:** `TrustingClusterTest.aWriteThatIsCancelledAfterItsCommitIsNotRecordedAsFailed`

**How it showed.** A client cancelled an `UPDATE` instead of fetching its last page. The rows stayed changed, and `system.audit` said `failed`.

**Cause.** The log took the engine's last state, and never asked whether there had been a commit.

**Fix.** It asks `WriteOutcomes`, which also rules out any later commit, whatever ended the statement. A committed write is `finished`, and one whose commit had begun is `unknown`. A command that raises its own error after a commit, such as a `TRAIN` whose job fails, is `failed`, and its `detail` says that it had committed. A grant whose outcome is unknown gets such a line among the grants too. `system.runtime.queries` [followed later](committed-write-was-listed-as-failed.md).

**Cost.** None.

**Second look.** By reading: every end of a statement with an error asks `WriteOutcomes` before its line is written. Nothing was found.
