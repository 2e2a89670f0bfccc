# A job that ran across the upgrade went on without a word if a mended fault of the SQL engine had changed its rows

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none; it is a cousin of F7
- **Test:** `UpgradeTest.oldFoldersOpenAndTheirJobEndsAtItsLastCommit`

**How it showed.** By reading, and in a test of the check alone. `k IN (1, 2, NULL)` was true where `k` is NULL, and is NULL now, but a job of ad0d0f4c whose query has it was taken up again.

**Cause.** The check that [refused to take up such a job](source-functions-depended-on-the-processor.md) knew only the functions whose last bit changed. An older release recorded nothing of a job's rows that they could be compared with, and
[the mended faults](../../sql/trino/README.md#mended-faults) depend on types and values, so the query's text does not tell.

**Fix.** Such a job first computes its latest version again, from the version that it started with, and goes on only if the fingerprint is the same. Its record then says so. Otherwise it fails, says why, and keeps its versions.
The last interval alone would not have done, since one changed row of a large source leaves many batches as they were. This replaces the list of functions for jobs, and also covers vectors that shared a hash.
If the version that the job started with is lost or no longer kept, which in 93ebad7 is usual, only the iterations since its oldest whole version are checked, and [its query must be plain](older-job-is-checked-only-since-its-oldest-version.md). If it has no such version, it fails.
The job that must fail is shown in the simulation, and the one that must go on also on the folders of both older releases.

**Cost.** A job that runs across the upgrade does its work so far twice, and a job with a time loses that much of it. `FrozenQuery` has `mendedEngine`, whose absence means an older release.

**Second look.** Read: the check writes no version and frees none, and a job that it fails keeps them all. It had two gaps, which are mended: [iterations before the oldest version](older-job-is-checked-only-since-its-oldest-version.md), and [`training_batch`](older-batches-are-listed-from-mended-rows.md).

**Since.** This check is gone, with its tests. Equal bits are now promised [only within a release](../equal-bits-within-a-release.md).
