# A server that ignored `If-None-Match` let one commit overwrite another, and a lost answer left a commit in doubt

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a review of the design of 19a2af73
- **Reproduction:** none
- **Test:** `StoreAnswersTest`, `OtherPeoplesFilesTest.aCommitWhoseAnswerIsLostIsConfirmed`

**How it showed.** By reading. The manual stated the need for conditional writes, but nothing checked it. A commit whose answer was lost, or that met another on its way, ended as `OUTCOME_UNKNOWN`.

**Cause.** Some servers ignore the header without a word. Trino reports a repeated request that finds its name taken by an exception that we did not catch, and S3 answers 409 to conditional writes that race.

**Fix.** Before a catalog's first write, each gateway writes one small file twice, and refuses the server if the second write succeeds. `ExclusiveWrites` compares the contents after either exception, and tries again after a 409.

**Cost.** Four small requests for each catalog and gateway.
