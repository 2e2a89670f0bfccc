# A withheld version was published by a clone, or by a second `TRAIN`

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T3, T13)
- **Reproduction:** T3, T13
- **Test:** `VerdictsTest.aVersionStaysWithheldInEveryCopyUntilAPersonPublishesIt`, `VerdictsTest.aJobThatOnlyRestoresItsBestVersionGoesByTheCountsOfThat`, `JobsTest.aResultWhoseRowsWereNotCountedIsWithheld`

**How it showed.** After `RESTORE VERSION 'published'`, a clone of the withheld night was published. A job that only restored the best version of an early stop published what the job before had withheld for skipped rows.

**Cause.** The verdict was one number in the model's tags, which lapsed. The counts were in the job's record, and a job without any met no objection.

**Fix.** Both are in the version's `Standing`, and [one decision](../one-decision-to-publish.md) goes by that. Missing counts withhold.

**Cost.** A job with `publish = false` is compared with the published version too, which takes three more scorings.
