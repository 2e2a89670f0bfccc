# A job skipped a third of its rows, said nothing, and was published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of 19a2af73 as a user
- **Reproduction:** none
- **Test:** `PublishingTest.aJobCountsWhatItSkipsAndIsWithheldIfThatIsMuch`, `PublishingTest.evaluateTellsWhatShareOfEachColumnIsUnknown`

**How it showed.** After the labels had changed their spelling, `TRAIN` skipped 12,345 of 32,345 rows. With every carrier in lower case, `evaluate` gave a plausible AUC.

**Cause.** Nothing counted them. The holdout could not notice, since it skips the same rows.

**Fix.** The scan that draws the batches counts them, and the job's first commit records that. [A night that skipped many is withheld](../published-versions.md#what-else-withholds-a-result).

**Cost.** A job's first scan looks up every category and term of its source.
