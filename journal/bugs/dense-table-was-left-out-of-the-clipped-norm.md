# `clip_norm` left out a dense table if another of its family had a row for each key

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none; the outside check pointed to the place by reading
- **Test:** `StandardNetworkTest.aDenseTableCountsTowardsTheClippedNormBesideAKeyedOneOfItsFamily`

**How it showed.** In a program of one's own, `w[0][1]` had `key_space` rows and `w[0][2]` was dense. The norm lacked the gradient of `w[2]`, so steps were clipped too little. The test reads the derived program, and failed without the fix.

**Cause.** The gradients of keyed tables are left out of the norm, and a whole family counted as keyed if any of its definitions was.

**Fix.** Each definition is judged by itself. By reading, a comment cannot make a table count as keyed, and a keyed table that takes its shape from another table is refused with `clip_norm`, since its norm would pass over all keys.

**Cost.** Such a model trains on to other bits than it would have. A job of it that runs across the upgrade [fails its check](job-across-an-upgrade-mixes-mended-rows.md) if a step was clipped. The standard network keeps its vectors in a family of their own, and is not affected.

**Second look.** Comments and other spellings of `key_space` were read for, and one was run: [a size that is computed from it](size-computed-from-key-space-escaped-clipping.md) still escaped, and is mended.
