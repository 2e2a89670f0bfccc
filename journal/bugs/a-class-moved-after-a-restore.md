# A class moved after a restore and a refit, and refits passed the limit of classes

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T4, V12)
- **Reproduction:** T4, V12
- **Test:** `VerdictsTest.aClassKeepsItsPositionThroughARestore`, `VerdictsTest.refitsDoNotAddUpToTooManyClasses`, `RandomLivesTest`

**How it showed.** A view of `probabilities[3]` failed after a restore, and after the next refit returned another class's probability. Two refits could also add up to 66,000 classes.

**Cause.** A restored version brought its own shorter list of classes, and the model forgot the others. The limit was checked before old and new classes were joined.

**Fix.** The restored version's encoding reserves the later classes' places, and `predict` gives them 0. Its weights stay bit for bit; adding faint classes, as a promotion does, would have changed them. The joined list is checked against the limit.

**Cost.** A version that an earlier release left with another order cannot be restored, only cloned and promoted.
