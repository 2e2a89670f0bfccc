# `clip_norm` left out a dense table whose size was computed from `key_space`

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `StandardNetworkTest.aDenseTableCountsTowardsTheClippedNormBesideAKeyedOneOfItsFamily`

**How it showed.** A program with `zero_blocks(key_space / key_space, 1)` trained to other weights than with `zero_blocks(1, 1)`. The test fails without the fix.

**Cause.** A table [counted as keyed](dense-table-was-left-out-of-the-clipped-norm.md) if the number of its rows began with that word.

**Fix.** The word must be the whole argument. The two programs now give the same fingerprint.

**Cost.** Such a model trains on to other bits than it would have. By reading, a keyed table whose rows are written as `key_space + 0` is refused with `clip_norm`.

**Second look.** It was only read. The pattern now matches less than before, so no further table is left out of the norm.
