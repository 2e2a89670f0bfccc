# A busy id failed every job, and a refit did not help

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (F301, N241)
- **Reproduction:** none
- **Test:** `StagedSourcesTest.anIdThatAJoinMultipliesIsFedWhole`, `StagedSourcesTest.idsThatManyRowsShareAreNotDrawnBy`

**How it showed.** With 13% of the rows under one id, `CREATE MODEL` succeeded, and each job asked for a `REFIT` that changed nothing.

**Cause.** A job failed on a swollen segment, and the fit could not see the id.

**Fix.** The fit [sees it](../busy-ids.md), and a job falls back where it failed. The first test fails on bcc05fe3.

**Cost.** See [busy ids](../busy-ids.md#what-it-costs).
