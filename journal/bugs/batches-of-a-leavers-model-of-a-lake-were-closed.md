# After its author was dropped, nobody could list the batches of a model of an attached table

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G315)
- **Test:** `PlantedSecretTest.theBatchesOfAnAttachedTableOutlastTheModelsAuthor`. It failed without the fix.

**How it showed.** `training_batch` failed with "Cannot access catalog", even for `admin`. By reading, a lost version could not have been computed again either.

**Cause.** A frozen query runs in the name of its user of that time. Stored tables ask no right of it, but attached catalogs asked for a present one.

**Fix.** `AttachedDoor` [treats a frozen catalog as a frozen table is treated](../four-kinds-of-hole.md#names-and-identities). The caller's own right is checked as before.

**Cost.** A job that is under way goes on after its owner has lost the catalog, as the manual says of all jobs.
