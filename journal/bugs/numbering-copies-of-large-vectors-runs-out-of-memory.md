# A job with a holdout can fail for memory once a large source of vectors has repeated rows

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `SourceDatabaseTest.copiesAreNumberedWithoutHoldingTheirVectors`, which looks at the scan's query and not at real memory
- **Known issue:** If a model has a `holdout` and no `id`, and its source has hundreds of megabytes of vectors with repeated rows, `TRAIN` can be very slow, or fail with "Query exceeded per-node memory limit". Nothing is lost. Give the model an `id`, or remove the repeats.

**How it showed.** A model on 200,000 vectors of 784 numbers trained in 11 s on three nodes of 1536M. After 200 copies of one row were inserted, its next job failed for memory. Before copies were numbered, such a job needed no such memory.

**Cause.** [Numbering](holdout-took-all-copies-of-a-row.md) groups by all columns, vectors included, and [one common row](one-common-row-stayed-on-one-side.md) is enough to ask for it. The same `GROUP BY` fails as an ordinary query, probably because each thread's partial aggregation holds up to 16 MB that cannot spill.

**Fix.** None yet. With `task.max-partial-aggregation-memory` at 1 MB the scan no longer failed, but it had not ended after three minutes on an overloaded machine. Keeping such copies together would trade this error for a skewed holdout.
The copies should be counted by the hashes that tables hold of their vectors.

**Cost.** None.
