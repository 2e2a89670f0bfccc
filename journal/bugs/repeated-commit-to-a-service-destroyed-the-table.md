# A commit that was sent to a catalog service twice left the table unreadable

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fixes, on 6833e905
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCommitThatItsServiceAsksToRepeatKeepsItsFiles`, `OtherPeoplesFilesTest.soDoesOneThatIsSentToGlueTwice`

**How it showed.** A REST catalog applied a commit, but the answer was 503 with `Retry-After`. `UPDATE`, `DELETE` and `CREATE OR REPLACE` then failed, and so did every later read. The second test showed a cousin in Glue, after any server's error.

**Cause.** The client sent the commit again, and the service refused it because of the first. That was taken for proof that nothing had been committed, so the current snapshot's list of manifests was deleted, or a new table's only version.

**Fix.** `ServiceMends` repeats no change to a REST catalog after a server's error, where [it had stopped only drops](unanswered-commit-was-called-a-failure.md). Amazon's client still repeats its requests, but a refusal that follows an attempt without a clear answer counts as an unknown outcome, after which nothing is deleted. By reading, any failure of a commit to a Hive metastore already counts so. Glue was tried only with a stand-in.

**Cost.** Availability. A REST catalog that is merely busy gives `OUTCOME_UNKNOWN` where the client used to wait and try again, and a request for a token is not repeated either. Status 429 is still taken for a refusal, and repeated.

**Second look.** Nine kinds of statement were each committed to a REST catalog under seven faults, among them 503 with `Retry-After` before and after the commit, 502, 524, 408 and a lost answer. In all 63 cases the statement succeeded or had an unknown outcome, and no table was damaged. A commit that was applied and then answered with 429, which the fix takes for a refusal, still left the table unreadable after `UPDATE`, `MERGE` and `CREATE OR REPLACE`; the part for Glue was checked only by reading.
