# A strict limit withheld a job on the rows of its own fit

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (F308)
- **Reproduction:** none
- **Test:** `StagedSourcesTest.aStrictLimitAllowsForTheErrorOfTheFitsSample`

**How it showed.** With `max_skipped_share = 0`, a first job "skipped 30.0% of the rows, where 30.0% is usual".

**Cause.** Its exact share was compared with that of the fit's sample.

**Fix.** A model records the size of that sample. Until a version is published, whose share is counted as tonight's is, six standard errors are allowed for. The test fails on bcc05fe3.

**Cost.** A first night may have up to half a point more NULL labels unnoticed. A model of format 5 has no such record, and may still need one `PUBLISH`.
