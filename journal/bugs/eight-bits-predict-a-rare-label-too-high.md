# In 8 bits, a deep network predicts a rare label too high

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Found by:** [a trial at `desk`'s size](../drawing-by-class.md#a-network-of-desks-size)
- **Test:** `DrawingByClassTest.aRareLabelIsPredictedAtItsRateInEightBits`

**How it showed.** Eleven layers of 2,048 gave a label of 0.55% its rate while its batches were thinned. Some 300 steps after the chances had become equal, they gave it 1.9 times that. With 2%, eleven layers of 256 gave 1.15.

**Cause.** In the weights' gradient, the errors of 256 rows share a scale of 127 steps. Beside a rare row's error of nearly 1, most errors of 0.005 round to 0, so too little pushes the probability down.
That follows from the arithmetic and from the same runs in float32. We did not look at the rounded errors themselves.

**What was done.** A new standard network no longer gets `'int8'` unasked if one class has over 95% of the weight: see `DrawingByClassTest.aWideNetworkIsRoundedUnaskedOnlyIfItsLabelIsNotRare`.

**What is left.** Models that name `'int8'`, that were stored with it, or whose label grows rare later. The rule also misses a program of your own, a source under 10,000 rows,
and a model whose biases start at 0 because it names Muon or `'equal'`. A rare class beside several common ones that are certain was not measured.

**Until it is fixed.** `ALTER MODEL ... SET (precision = 'float32')`, and train on. That takes more than a hundred steps to work.
