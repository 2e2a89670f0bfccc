# A refit left the first biases at the shares of the old classes

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** [a second reader of drawing by class](../drawing-by-class.md#what-a-second-reader-tried), before any release had it
- **Test:** `DrawingByClassTest.aModelThatIsRefittedBeforeItsTrainingStartsAsANewOneWould`

**How it showed.** An untrained model was refitted to a source whose commonest class sorted last. After 20 iterations it gave 94% to a class of 3%, and was published. A refit that dropped a class failed with "pad_columns cannot add fewer than 0 columns".

**Cause.** The shares are written into the program by position, and were taken only by `CREATE MODEL`. A search after a refit, a promotion or an import started its trials from the same stale shares.

**Fix.** All three take the shares from the new encoding, through `Model.fittedAs`. A refit also refuses to drop a class that `class_chances` names.

**Cost.** None.
