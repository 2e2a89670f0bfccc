# Different vectors that shared a hash were taken for copies of one row

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F1, which holds now
- **Test:** `feed/repeated-rows.sql`

**How it showed.** With an `ARRAY(REAL)` of counts and no `id`, some rows were never trained on, and one table gave other weights and held-out losses from run to run.

**Cause.** `VectorHash` is weak for small whole numbers, and the draw, the held-out sample and `feature_importance` merged rows of one hash into whichever was read first.

**Fix.** The hash still places rows, but no longer merges them. The scan that counts repeats counts by the hash and a SHA-256 digest of the example, and `RepeatedRows` deals each different row by itself. Held-out rows are kept by rank and digest, and `feature_importance` mixes in every element. So stored hashes stay valid, old models become repeatable, and bits change only where rows were merged. Arrays of other types, which keep 32 bits of each element, take the same path. Rows that share a hash still fall on the same side of a holdout.

**Cost.** The one counting scan of a job now encodes and digests each repeated row. A source in which over 262,144 more different rows than hashes are repeated is refused. The counting scan's report has a new form.

**Second look.** The counting, the dealing and the held-out sample were read for a dependence on order; none was found.
