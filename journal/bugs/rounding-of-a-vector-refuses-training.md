# `TRAIN` is refused when a column's new type changes only the rounding of a derived vector

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of jobs
- **Reproduction:** none
- **Test:** `VerdictsTest.aDerivedVectorThatOnlyRoundsOtherwiseNeedsNoRefit`

**How it showed.** With `transform(x, e -> e / 255 * 3)` in a `TRANSFORM`, `TRAIN` asked for a `REFIT` once `x` had gone from `ARRAY(REAL)` to `ARRAY(DOUBLE)`. No release had this.

**Cause.** Numbers may round otherwise, but vectors are compared by checksum.

**Fix.** If the checksums of a vector or a map differ, `TypeChanges` compares each element or term as it does a number. One that decides the holdout's sides must still be exact. The hash of a number that does so now comes from `Retyping` itself.

**Cost.** Two more scans for each such column, in the job that finds the new type.
