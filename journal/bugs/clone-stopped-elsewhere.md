# A clone stopped early somewhere else than its original

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C6, which holds now
- **Test:** `CourseOfTrainingTest.aCloneStopsWhereItsOriginalDoes`

**How it showed.** The original ended at version 41 and the clone at 61, with other weights.

**Cause.** A clone had neither the count of checks nor the best version.

**Fix.** A clone with `patience` on the same course takes over both. A clone of an old version whose best is no longer kept counts afresh.

**Cost.** Such a clone starts with two versions.

**Second look.** Clones were made in mid-course, after an early stop, and after `patience` was set to 0, and each trained on or stayed stopped as its original would.
