# A source that had outgrown the memory, or lost a file, was scanned again for ever

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C1, which holds now
- **Test:** `StuckWorkTest.aSourceThatHasOutgrownTheMemoryFailsAJobAndSkipsAScheduledRun`, `StuckWorkTest.aLostFileOfTheSourceFailsAJobAndSkipsAScheduledRun`, `JobEndingTest`, `DiagnosisTest`

**How it showed.** The job stayed stalled and began its scan again each second. `TRAIN` never returned, and every later night was skipped.

**Cause.** Every error that was not the user's counted as a passing fault of the cluster. Only internal errors were counted, and only if their texts were equal.

**Fix.** `Diagnosis` sorts every failure of a driver's command by its type, also when another node threw it. A fault of the cluster is waited out for ever. A refusal fails the job at once, as does a lost file of the source.
Anything else is suspect, and so is a query that exceeds a limit by itself. The state machine fails the job at the fifth suspect failure without a commit, whether that was in opening, sampling, committing or a node's start.
A failure counts only if all members were up before and after it, so that no job fails because nodes were down. The price is that a cluster with a dead member that nobody has drained goes on trying, and shows the error in `stalled_because`.
A query that other queries crowd out is not counted either. On ad0d0f4c the reproduction fails, and so does `StuckWorkTest`: the jobs never end. `JobEndingTest` failed in every state when suspect failures were not counted, and `DiagnosisTest` when another node's failure was not judged by its type.

**Cost.** None.

**Second look.** `Diagnosis` and its callers were read for a passing fault that fails a job, and none was found. Retrying beside a dead member was left: that member may be the memory that is lacking, and draining it ends the wait. Two kinds of failure for memory were later found to count as passing: [one beside a waiting `TRAIN`](waiting-train-kept-its-job-from-failing.md), and [one huge array](one-huge-array-kept-a-job-stalled.md). An internal error now [also counts beside a member that stays down](dead-member-kept-a-broken-source-retrying.md).
