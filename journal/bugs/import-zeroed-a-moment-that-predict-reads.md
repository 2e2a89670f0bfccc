# An import zeroed a moment that PREDICT reads

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, on 57363067
- **Reproduction:** none
- **Test:** `ExchangeTest`

**How it showed.** A hand-written `PREDICT` looked ahead by `w_moment1[i-1]`. The model was exported and imported without a word, and its probabilities then differed by 0.08.

**Cause.** Files leave out the optimizer's state, and an import sets it to zero. The import compared only the steps that score the two versions, which were equal.

**Fix.** If the file names a version after 0, and `PREDICT` reads the optimizer's state, the import is refused. The test fails on the code before the fix. The moment of a keyed table is refused by the same check, but was not tried.

**Cost.** Such a model can be copied only by `CLONE` or a backup. To start from its weights all the same, remove `weft.version` from the file.

**Second look.** The import of a program whose `PREDICT` reads a moment was refused. Nine built-in networks and two hand-written programs, one with averaged weights, were still imported and predicted the same to the bit.
