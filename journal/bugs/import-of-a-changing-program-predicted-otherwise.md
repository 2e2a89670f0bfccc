# The import of a program that changes with the iteration predicted otherwise

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** `ExchangeTest`

**How it showed.** A model whose `PREDICT` took averaged weights after a warm-up was exported and imported without a word, and its probabilities then differed by 0.14. With `w[i-3]` in the program, its own export was refused for a matrix that it did not have.

**Cause.** A file holds the state of some version, and an import makes it version 0, which is scored as iteration 1.

**Fix.** If the file names its version, and the program's state or scoring step there differs from that at version 0, the import is refused and says so. The test fails on the code before the fix.

**Cost.** Such a model can be copied only by `CLONE` or a backup. To start from its weights all the same, remove `weft.version` from the file.

**Second look.** Standard networks with all four optimizers, with and without the provisional update, with embeddings, residual blocks, mixed precision and quantiles were imported and predicted exactly as before, and the five example programs were accepted. A PREDICT that reads a moment of MINIMIZE is still imported without a word, and differed by 0.08. RESTORE VERSION and early stopping also renumber a version, and the restored one of a changing program predicted otherwise.
