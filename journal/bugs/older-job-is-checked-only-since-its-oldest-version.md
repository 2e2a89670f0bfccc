# A job that ran across the upgrade was not checked for the iterations before its oldest kept version

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `UpgradeTest.oldFoldersOpenAndTheirJobEndsAtItsLastCommit`

**How it showed.** In the simulation, with one wrong batch before the job's oldest version. The job went on, and ended with weights that neither release alone would have made.

**Cause.** [The check](job-across-an-upgrade-mixes-mended-rows.md) computes the job's work again, and can start only from a version that is kept. The older releases recorded nothing else about a job's rows.

**Fix.** A job with iterations that cannot be checked goes on only if [its query is plain](older-batches-are-listed-from-mended-rows.md), so that no mended fault of the engine can have changed its rows. Otherwise it fails, says why, and keeps its versions.
Vectors that shared a hash are still found only by the iterations that are computed again.

**Cost.** Such a job on a join, a group or a list fails although it was nearly always sound, and a new `TRAIN` must be given.

**Second look.** Read: at least one interval is always computed again, and the rest depends on `PlainPlans`, which had [one gap](equalities-with-a-null-passed-for-plain.md). Merged vectors that occur in none of the checked batches still pass, as said above.

**Since.** This check is gone, with its tests. Equal bits are now promised [only within a release](../equal-bits-within-a-release.md).
