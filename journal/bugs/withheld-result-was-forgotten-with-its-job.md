# `weft_models_withheld` fell to 0 once the job of a withheld result was forgotten

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none; the outside check found it by reading
- **Test:** `JobsTest.aResultCountsAsWithheldWithoutItsJobUntilOneIsPublished`

**How it showed.** By reading, and then in the test, which deletes the jobs' records and failed without the fix. After a restore, or after 200 more jobs had ended, the alert stopped although production still scored with an older version.

**Cause.** Only the job's record said whether its result was meant to be published. Backups hold no jobs.

**Fix.** The record of a model's tags also names the last result that was withheld. A result of an earlier release is still looked up through its job.

**Cost.** That record gains the field `withheld`, whose absence means that none was recorded.

**Second look.** A tester read for a failed job, `publish = false`, a later publication and a replaced model, whose tags are another record. Nothing was found; a result of an earlier release is still forgotten with its job.
