# After an upgrade, a mended condition or key moved trained rows into the holdout

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M302, N210)
- **Reproduction:** none
- **Test:** `UpgradeTest.anOldBackupRestores`

**How it showed.** Models of 45dc9e81 without an `id` went from a held-out loss of 2.1 to 0.3 on random labels, and were published. The mended operation lay in a condition below an aggregate or in a join's key, or was a `date_trunc` in another zone than the model's.

**Cause.** Only the formulas of columns were searched, and the choice and pairing of rows are no part of those.

**Fix.** Where values decide the sides, `TRAIN` is refused if such an operation is anywhere in the plan, the holdout's condition included. There, any `date_trunc` with a zone counts, and so does `<` between floating columns of a join. `REFIT` says that the holdout may be split anew. Taking all columns for changed was simpler, but the refit would have let go of their weights. The finder's case now holds, but the test was not run without the fix.

**Cost.** Some old models whose rows have not changed need one `REFIT`. A midnight before 2000 and extreme values, such as a cosine near 1e200, are still missed.

**A second tester.** Ten models with a holdout were trained on bcc05fe3, and again after the upgrade. They had shares and conditions, a `TRANSFORM`, joins by `<=`, subqueries, a view, `date_trunc` with a zone, and Iceberg tables. Nine went on. The one with a mended cast in its `WHERE` was refused, and trained after a `REFIT`.
