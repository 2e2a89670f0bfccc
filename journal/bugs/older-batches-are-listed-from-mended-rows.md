# `training_batch` lists other rows than an older release trained on, if a mended fault of the SQL engine changed them

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Reproduction:** none
- **Test:** `SourceDatabaseTest.norAreThoseWhoseRowsAMendedFaultOfTheEngineHasChanged`
- **Known issue:** For an iteration that was trained before the upgrade, `training_batch` lists the batch of today's rows, without a word. That differs only if the model's query met one of the mended faults of the SQL engine; list such batches before you upgrade.

**How it showed.** By reading, and in a test of the check alone. `k IN (1, 2, NULL)` was true where `k` is NULL, so the older release had more rows, and other batches.

**Cause.** A batch is not stored, but drawn again by running the query. The check refuses only the functions whose last bit changed.

**Fix.** None. [The faults](../../docs/trino.md#mended-faults) depend on types and values, so the query's text does not tell, and nothing was recorded of the rows. To refuse every older iteration would take away the right answer for nearly all models.
To compute the weights again, [as a job does](job-across-an-upgrade-mixes-mended-rows.md), would make one query cost a whole job.

**Cost.** None.
