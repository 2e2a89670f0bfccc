# A commit to an attached Iceberg catalog whose answer was lost was called a failure

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on 8d073bea
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aChangeThatItsServiceDoesNotAnswerIsInDoubt`, `OtherPeoplesFilesTest.aUserCannotSettleWhileTheRequestOfACommitCanStillArrive`

**How it showed.** One answer of a REST service was lost. `INSERT` said "Failed to commit", and the rows were there, so a client who sent it again had them twice. `DROP TABLE` said that the table did not exist, and had dropped it.

**Cause.** `WriteOutcomes` trusts a connector's own error to say what was changed, and Trino's Iceberg connector reports a lost answer like a refusal. Iceberg's client also repeats a drop, and the second one finds nothing.

**Fix.** `UnansweredCommits` surrounds each commit and procedure of both connectors. A failure becomes `OUTCOME_UNKNOWN` if a request to S3 or Glue got no final answer, if Iceberg says that it cannot tell, or if a REST service or a Hive metastore failed in a way that is no refusal.
`ServiceMends` keeps a drop from being sent twice. Glue and a Hive metastore were not tried.

**Cost.** A service that fails while a commit only reads from it also gives `OUTCOME_UNKNOWN`. A drop whose answer is lost leaves the table's files.

**Second look.** The answer to each changing request of a drop, an insert, a replacement and a creation through REST was lost or replaced by a server's error, and the outcome was reported truly, with one exception. After a 503 with `Retry-After`, Iceberg sent the commit again, took the conflict for a refusal, and could delete files of the commit that had been made. That [is fixed](repeated-commit-to-a-service-destroyed-the-table.md).
