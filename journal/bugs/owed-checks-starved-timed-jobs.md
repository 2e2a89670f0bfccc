# Jobs with a short interval never trained once a stop had skipped checks

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** an independent test of jobs
- **Reproduction:** none
- **Test:** `JobEndingTest.owedChecksAreWaitedForLikeOthersUnlessTheJobIsStopped`

**How it showed.** A stop left seven checks owed. Each later `TRAIN FOR INTERVAL '2' SECOND` ended after 22 s without an error or an iteration. No release had this.

**Cause.** [Owed checks](../skipped-checks.md) are made while an attempt opens, and recorded together. The end of the interval cancelled that, so the next job began them anew.

**Fix.** A job whose time is up waits for them as for any other check. A stop does not.

**Cost.** Such a job overruns its interval, and may leave the training to the next. Scans that outlast it by ten minutes are [shared among several jobs](long-owed-checks-were-begun-anew.md).
