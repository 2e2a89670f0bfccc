# Duplicates lay on both sides of a holdout, so noise was published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a review of 45dc9e81 for wrong answers
- **Reproduction:** none
- **Test:** `HoldoutTest.duplicatesOfNoiseAreHeldOutTogetherAndSoNotPublished`

**How it showed.** Without an `id`, pure noise in ten copies had a held-out loss near 0.

**Cause.** [Every copy had a side of its own](holdout-took-all-copies-of-a-row.md), which is right only for separate observations.

**Fix.** `CREATE MODEL` [tells the two kinds apart](../judging-soundly.md#duplicates), and the holdout records how many copies stay together. Existing models keep their sides.

**Cost.** Fitting hashes each row's features, if the model has a share held out and no `id`.
