# A rare class that came with a refit was predicted too low

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** [measuring what the calibration left out](../drawing-by-class.md#what-the-calibration-left-out)
- **Test:** `DrawingByClassTest.aRareClassThatARefitBringsIsPredictedAtItsRate`

**How it showed.** A new class of 0.3% got 0.24 to 0.37 of its rate 100 batches after the refit, 0.67 after 300, and 0.75 to 0.87 after 1,000. A plain network with Adam gave 0.99 to 1.17.

**Cause.** Only `CREATE MODEL` decided whether the average is calibrated, so the model had [the fault](rare-class-is-too-low-where-none-is-thinned.md) that the calibration mends.

**Fix.** A refit decides it again. The calibration's state starts at 0, so the refitted version predicts as before, and earlier versions keep their own program. Those labels now get 0.98 to 1.12.

**Cost.** A second forward pass for such models.
