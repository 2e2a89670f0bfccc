# A write that was reported as cancelled, killed or timed out had sometimes taken effect

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** J4, which holds now
- **Test:** `AbandonedWritesTest.aWriteThatIsKilledAfterItsCommitSaysSo`, `RetryAdviceTest`

**How it showed.** The shell said "Cancelled.", or the client got "Query killed", and all rows were in the table.

**Cause.** Only five kinds of error were checked against the record of commits, and only writes of rows were in that record.

**Fix.** `Catalog.update` shows each transaction to the thread's `CommitWitness`, so `WriteOutcomes` knows for every statement whether a commit began, failed or succeeded. `RetryAdvice` asks it about every error: either no commit can begin any more, or the error becomes `OUTCOME_UNKNOWN`.
An error that a command raises itself after its commit, such as that of a failed job, stays as it is. The JDBC driver never reads the answer to a cancellation, so the shell and the console say that a cancelled write may have taken effect. The shell's and the console's wording has no test of its own.

**Cost.** A `TRAIN` that is killed or times out while it waits for its job now fails with `OUTCOME_UNKNOWN`, whose message names the first error.

**Second look.** `WriteOutcomes`, `RetryAdvice` and the callers of `Catalog.update` and `Catalog.commit` were read, and no statement's commit was found that passes no witness. No further cancellation was run.
