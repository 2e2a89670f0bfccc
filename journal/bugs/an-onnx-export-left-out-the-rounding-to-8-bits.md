# The ONNX export of an 8-bit model gave another class in 1% of the rows

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** reading the documents of 377fade0
- **Reproduction:** none
- **Test:** `ExchangeTest.aWideNetworkRoundsInOnnxRuntimeAsItDoesInPredict`

**How it showed.** Its probabilities differed from those of `predict` by 0.003 on average, and by up to 0.03.

**Cause.** The graph multiplied the unrounded activations and weights.

**Fix.** `OnnxRounding` rounds both to the same integers as scoring does.

**Cost.** The graph has some twenty more operators for each rounded operand. That was not timed.
