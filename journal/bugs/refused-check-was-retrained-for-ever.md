# A check of held-out rows that was always refused made the job train the same iterations for ever

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C13, which holds now
- **Test:** `DiagnosisTest`, `JobEndingTest.aCommandThatKeepsFailingThoughTheClusterIsWellFailsTheJob`

**How it showed.** The job went back to its last commit, trained up to the check, and was refused again.

**Cause.** The refusal came from another node, and so counted as a fault of the cluster. Failed commits were never counted.

**Fix.** `Diagnosis` judges another node's failure by what was thrown there, so the job fails at once with the refusal. The cousins, any other failure that recurs in a commit, an opening or a node's start, [fail it the fifth time](failing-source-was-scanned-for-ever.md). `CREATE MODEL` does not check the limit itself. `DiagnosisTest` failed when another node's failure was not judged by its type, and `JobEndingTest` when suspect failures were not counted. The reproduction fails on ad0d0f4c.

**Cost.** None.

**Second look.** By reading, only a commit or the end of the job clears the count of suspect failures, so training up to the check does not.
