# A small class blunts the common ones

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Found by:** a tester of [the fix](bins-told-rare-rows-apart.md), before its release
- **Reproduction:** none
- **Test:** `RareRowsTest.aSmallThirdClassLeavesTheOthersTheirBins`
- **Known issue:** One small class gives a new model few bins and slow vectors, so it tells the common classes apart less well. Merge that class into another, or leave its rows out.

**How it showed.** A third class of 0.2% in 100,000 rows took a number from 195 bins to 8. After two epochs, the loss on a fine curve was 0.564, where bcc05fe3 has 0.464. On words it was 0.409 for 0.350, and on keys 0.345 for 0.330.

**Cause.** `RareClasses.worthOfARow` goes by the smallest class of 100 rows or more.

**What was tried.** Nothing yet. Going by the mean of all classes but the largest would mend it, but may let the small class be learned by heart again.

**A fix that failed.** Sizing by the mean of the classes beside the largest made `aRareClassBesideAThinnedAndACommonOneIsPredictedAtItsRate` worse than a constant. That is the worse fault, so it was taken out again.
