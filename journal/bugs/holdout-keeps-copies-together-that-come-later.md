# A holdout keeps the copies of a row together if rows begin to repeat only after `CREATE MODEL`

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Reproduction:** none; it is a cousin of F3
- **Test:** `CourseOfTrainingTest.aShareDividesTheCopiesOfRowsThatBeginToRepeatAfterTheModelWasCreated`
- **Known issue:** If a model has a `holdout` but no `id`, and its rows begin to repeat heavily only after it was created, all copies of a row fall on one side. Give it an `id`, or create it again.

**How it showed.** A model without an `id` is created on measurements that all differ. Later they become a constant, and then all late shipments of a carrier are held out, or none.

**Cause.** Whether scans [number a row's copies](holdout-took-all-copies-of-a-row.md) is decided once, from the rows that the model was created on.

**Fix.** Small sources with only discrete columns are numbered from the start, since those are the ones that usually come to repeat. Numbering every source would put a `GROUP BY` of all columns into every scan, which a large source of vectors cannot afford. Deciding in each job needs one more scan before the first batch, and was not tried.

**Cost.** None.
