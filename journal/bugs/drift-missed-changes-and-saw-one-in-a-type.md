# `drift` missed amounts and some categories, and took another type for a change

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T6, T11)
- **Reproduction:** T6, T11
- **Test:** `MovingDataTest.driftGoesByTheValues`

**How it showed.** It was 0 for a map that went from Celsius to Fahrenheit, and for a third of the rows moving from `'MO'` to `'WI'`. It was 5.4 for the same discounts as `DOUBLE` instead of `REAL`.

**Cause.** A map's amounts were not looked at, and categories were counted in 256 buckets of hashes. A cut lay exactly at the `REAL` 0.1, just above the `DOUBLE`.

**Fix.** The fit also records the rows of the 64 commonest categories, and the mean amounts of a map's common terms. Where just one side is `REAL`, numbers and cuts are compared as floats.

**Cost.** A stored model gets the first two with its next `REFIT`. Terms and whole-number keys are still counted by their hashes, and an embedded map's amounts are not compared.
