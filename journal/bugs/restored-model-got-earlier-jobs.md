# After a whole restore, a model's owner read the errors of another model's jobs

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G317)
- **Test:** `PlantedSecretTest.aRestoredModelGetsNoJobOfANamesakeOrOfItsOwnLaterLife`, `ReadersMigrationTest`. The first failed without the fix.

**How it showed.** The cluster kept the failed job of a dropped model, whose error quoted a secret row. A restored model of that name gave its owner that job.

**Cause.** A job belongs to the model of its name if it is younger, and a restore dated its models before all of the cluster's revisions.

**Fix.** A restored model is [dated from its restore](../four-kinds-of-hole.md#names-and-identities).

**Cost.** After a whole restore, earlier jobs are shown only to those who started them and to administrators. For a model that an earlier release restored, that goes for jobs before the upgrade.
