# A holdout kept the copies of a row together if rows began to repeat only after `CREATE MODEL`

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none; it is a cousin of F3
- **Test:** `CourseOfTrainingTest.aShareDividesTheCopiesOfRowsThatBeginToRepeatAfterTheModelWasCreated`

**How it showed.** A model without an `id` was created on measurements that all differ. Later they became a constant, and then all late shipments of a carrier were held out, or none.

**Cause.** Whether scans [number a row's copies](holdout-took-all-copies-of-a-row.md) was decided once, from the rows that the model was created on.

**Fix.** Copies are always numbered, whatever the rows were when the model was created. At first each job decided for its own rows, but then [copies changed sides](copies-change-sides-when-other-rows-repeat.md) between jobs.

**Cost.** A job with a holdout scans its source once more, and reads only the hashes of stored vectors for that. The encoding has `copies`, whose absence means that they stay together, as they do for old models.

**Second look.** Read: nothing that is decided at `CREATE MODEL` bears on the numbering, but for a guess at the first range's size, and what a gateway remembers of repeated hashes is kept by frozen source. Nothing was found.
