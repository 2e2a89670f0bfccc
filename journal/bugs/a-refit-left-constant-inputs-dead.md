# A refit left a date or a vector constant, and removed the warning

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T7)
- **Reproduction:** T7
- **Test:** `MovingDataTest.aRefitLetsAColumnBeLearnedThatWasConstant`, `MovingDataTest.aRefitWarnsOfNumbersBeyondTheBoundsThatStay`

**How it showed.** A model was created on one day's rows. After a refit four weeks later it could still not learn the weekday, and nothing said so.

**Cause.** Only a plain number was renewed, while the warnings were those of the new fit.

**Fix.** `ConstantInputs` renews every constant number, wave, element and term, and adds the year's waves, with weights of 0. A kept feature gets a warning if many values lie beyond its bounds, or if a program of the model's own cannot take it on.

**Cost.** None.
