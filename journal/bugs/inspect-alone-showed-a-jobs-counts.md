# `INSPECT` alone showed a job's counts

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3, as a lead
- **Test:** `PlantedSecretTest.inspectAloneShowsNoCounts`. It failed without the fix.

**How it showed.** A user with `INSPECT`, and neither `SELECT` nor `SCORE`, read `source_rows` in `system.jobs`. The manual says that one of those is still needed.

**Cause.** Only the model's own tables asked for them.

**Fix.** `Permissions.inspects` does.

**Cost.** None.
