# In 8 bits, a deep network predicted a rare label too high

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** [a trial at `desk`'s size](../drawing-by-class.md#a-network-of-desks-size)
- **Test:** `DrawingByClassTest.aRareLabelIsPredictedAtItsRateInEightBits`, `IntegerProductsTest.manySmallValuesCountBesideALargeOne`

**How it showed.** Eleven layers of 2,048 gave a label of 0.55% its rate while its batches were thinned. Some 300 steps after the chances had become equal, they gave it 1.9 times that. With 2%, eleven layers of 256 gave 1.15.

**Cause.** In the weights' gradient, the errors of 256 rows share a scale of 127 steps. Beside a rare row's error of nearly 1, most errors of 0.005 round to 0, so too little pushes the probability down.

**Fix.** Both operands of a gradient are [dithered](../dither.md), so that small values round to their size on average. Stored models train that way from now on.
At first, such networks only stopped getting `'int8'` unasked, which halved their speed and missed stored models. That rule is gone again.
