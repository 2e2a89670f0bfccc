# ONNX lost a label's digits, and did not know padded text

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** a script of that review, which holds now
- **Test:** `ExchangeTest.onnxKeepsTheDigitsOfALabelWithALargeMeanAndKnowsPaddedText`

**How it showed.** For a label of seconds since 1970, ONNX gave five different values. A `CHAR(5)` as a client gets it counted as `(other)`.

**Cause.** The mean was added in floats, and the categories were listed without their padding.

**Fix.** The mean is added in doubles, and the output is a double where a float cannot hold it. Both spellings of a `CHAR` are known.

**Cost.** Such a model's output has another type.
