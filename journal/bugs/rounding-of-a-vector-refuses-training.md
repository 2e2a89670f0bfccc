# `TRAIN` is refused when a column's new type changes only the rounding of a derived vector

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of jobs
- **Reproduction:** none
- **Test:** `VerdictsTest.aDerivedVectorThatOnlyRoundsOtherwiseNeedsNoRefit`

**How it showed.** With `transform(x, e -> e / 255 * 3)` in a `TRANSFORM`, `TRAIN` asked for a `REFIT` once `x` had gone from `ARRAY(REAL)` to `ARRAY(DOUBLE)`. No release had this.

**Cause.** Numbers may round otherwise, but vectors are compared by checksum.

**Until it is fixed.** `REFIT` the model.
