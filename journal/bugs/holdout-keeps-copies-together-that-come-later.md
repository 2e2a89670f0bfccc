# A holdout kept the copies of a row together if rows began to repeat only after `CREATE MODEL`

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Reproduction:** none; it is a cousin of F3
- **Test:** `CourseOfTrainingTest.aShareDividesTheCopiesOfRowsThatBeginToRepeatAfterTheModelWasCreated`

**How it showed.** A model without an `id` was created on measurements that all differ. Later they became a constant, and then all late shipments of a carrier were held out, or none.

**Cause.** Whether scans [number a row's copies](holdout-took-all-copies-of-a-row.md) was decided once, from the rows that the model was created on.

**Fix.** If `CREATE MODEL` found no reason to number them, each job decides for its own rows, in `CopyNumbering`. The estimate does not depend on the order of the rows, so a new leader, `training_batch` and a version that is computed again
all come to the same answer, and nothing is stored. The sample of held-out rows follows it too, also under a condition. Numbering every source would have put a `GROUP BY` of all columns into every scan of a large source of vectors.

**Cost.** A job with a holdout scans its source once more, and reads only the hashes of stored vectors for that. When the answer changes from one job to the next, the further copies of a row may change sides. The encoding has `copies`, whose absence means that they stay together, as they do for old models.

**Second look.** Read: the decision follows from the frozen rows alone, so faults, clones and replays give the same bits. Run: [copies do change sides](copies-change-sides-when-other-rows-repeat.md) between jobs, which is open.
