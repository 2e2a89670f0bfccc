# An ONNX file took a derived column under the name of the raw one

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** D211
- **Test:** `ExchangeTest.onnxTakesNoDerivedColumnUnderTheNameOfARawOne`

**How it showed.** With `TRANSFORM (ln(amount) AS amount)`, the file accepted the raw `amount`, and predicted 5.89 for 2.99.

**Cause.** The graph begins after the `TRANSFORM`, and its inputs had the features' names.

**Fix.** Such an input is called `derived.amount`, so the runtime refuses the raw columns. The file's metadata has the `TRANSFORM`.

**Cost.** Whoever runs the file still computes the `TRANSFORM`, and must rename these inputs for new files.
