# A restored version predicted otherwise than its original

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, on 57363067
- **Reproduction:** none
- **Test:** `CourseOfTrainingTest.aVersionIsNotRestoredUnderANumberAtWhichItWouldPredictOtherwise`

**How it showed.** A hand-written `PREDICT` took averaged weights after iteration 10. `RESTORE VERSION 5` published a version whose probabilities differed from those of version 5 by 0.098. With a `PREDICT` that changed its sign, an early stop published a version with an accuracy of 0.035 and the best version's held-out loss.

**Cause.** Restored content gets a new number, and is scored as the iteration after that, while its held-out loss is copied.

**Fix.** A restore first asks `Program.scoresAlike`, as an import does. If the two numbers score differently, `RESTORE VERSION` is refused, and a job that stopped early ends unpublished and says why. The test fails on the code before the fix.

**Cost.** A program whose `PREDICT` changes with every iteration, as with a bias correction, can restore nothing. `CLONE` keeps a version's number, and `PUBLISH VERSION` can publish the best version of an early stop if no later one is published. Versions that were restored before the fix stay as they are. Built-in networks score alike under all numbers.

**Second look.** Nine built-in networks, among them ones with dropout, embeddings, mixed precision and the provisional update, and two hand-written programs each restored versions 0, 1, 4 and 5 with the same predictions to the bit. A `PREDICT` that changes at iteration 3 was refused only for the versions from before the change. An early stop that could not go back ended unpublished and said why, and its best version could then be published or cloned.
