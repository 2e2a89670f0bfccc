# `drift` said 0 for arrays whose elements were missing or not scaled, and for dates

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial as a data platform team would use it
- **Reproduction:** A202, A203
- **Test:** `MovingDataTest.driftSeesEachElementOfAnArrayAndIsNullWhereItDidNotMeasure`, `MovingDataTest.anArrayWithoutAKnownElementIsUnknown`, `DriftMeterTest.whatAnEncodingHasNoRecordOfIsNotCalledUnchanged`

**How it showed.** Every reading in an array became NULL, or with `standardize = false` went from Celsius to Fahrenheit, and `drift` said 0 and not drifted. `unknown_shares` left the array out.

**Cause.** Only the means of elements were compared, in the deviations of the model's own scaling. A missing element and an unscaled one were passed over, a constant one was clamped to its old value, and a comparison of nothing gave 0.

**Fix.** The encoding records how often each element was missing, and its deviation if the feature lacks that. Each gauge says whether it has compared values, and a column without such a gauge gets NULL unless another one alarms.

**Cost.** The encoding of an unscaled array is about three times as large. A change of an element's spread around the same mean is still not looked for.
