# One user's kept jobs and checkpoints filled the catalog, so that nobody could write

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G21, which holds now
- **Test:** `FullCatalogTest.withKeptJobs`, `FullCatalogTest.withTheCheckpointsThatAJobWouldKeep`, `FullCatalogTest.withTheJobsOfASchedule`

**How it showed.** After sixty short jobs of a model with a long query and `keep_jobs = 1000`, every user's `INSERT` failed with "The catalog is full".

**Cause.** Versions and recipes counted towards the catalog's total, but for no owner, and `TRAIN` never asked the quota. Each kind of statement had to remember to ask.

**Fix.** The quota is checked where every statement's commit passes, in `WriteOutcomes`, and also for the two changes that no statement makes: a schedule's run and an import.
`CatalogQuota` charges a model's versions, recipes, tags and schedule to its owner, and a job's record to its user. A job's commits are never refused, so `ModelFootprint`
charges it at its start for all the checkpoints that it may keep. `DROP MODEL` deletes by prefix, so its transaction no longer grows with the model's versions.

**Cost.** A job that may keep thousands of checkpoints is refused on a gateway with a small heap, although it might have committed fewer. 10,000 count as 8 MB.

**Second look.** By reading: sweeps count as freed, and stopping a job, revoking and dropping only shrink the catalog, so they pass when it is full. Nothing was found.
