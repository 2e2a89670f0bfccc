# A job that runs across the upgrade goes on without a word if a mended fault of the SQL engine changes its rows

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none; it is a cousin of F7
- **Test:** `SourceDatabaseTest.norIsOneWhoseRowsAMendedFaultOfTheEngineHasChanged`
- **Known issue:** If a model's query met one of the wrong answers that this release mends, a job that was running during the upgrade trains on the old rows before it and the right ones after it, and does not say so. Stop running jobs before you upgrade.

**How it showed.** By reading, and in a test of the check alone. `k IN (1, 2, NULL)` was true where `k` is NULL, and is NULL now, but a job of ad0d0f4c whose query has it is taken up again.

**Cause.** The check that [refuses to take up such a job](source-functions-depended-on-the-processor.md) knows only the functions whose last bit changed. An older release recorded nothing of a job's rows that they could be compared with.

**Fix.** None was built. [The mended faults](../../docs/trino.md#mended-faults) lie in joins, casts, lists and comparisons, and depend on types and values, so a rule that goes by the query's text would end nearly every running job,
though those are promised to carry over. What is left to try is to compute the job's last committed interval again, and to go on only if its fingerprint agrees. A lost version of such a job is never replaced by other weights, since its fingerprint is compared.

**Cost.** None.
