# A trial kept the first biases and the calibration of other options

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3 (TC2)
- **Test:** `RareRowsTest.aTrialStartsAsANewModelWithItsOptionsWould`

**How it showed.** After a search over the optimizer, the batch size or the average, `SHOW CREATE MODEL` made a model with other bits.

**Cause.** `CREATE MODEL` chooses both from those options, and prints neither. A trial only changed the options.

**Fix.** `ModelDefinition.startingAfresh` makes the choice for new models, trials, and refits before the first training. The test's case of the optimizer fails on bcc05fe3. Its other two need a calibration that the model did not have there.

**Cost.** A search reads the encoding for each trial.
