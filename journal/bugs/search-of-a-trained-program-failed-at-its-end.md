# A search of a trained program failed only at its end

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Reproduction:** none
- **Test:** `SearchTest.aTrainedProgramIsRefusedAtOnceIfItsTrialsCannotBeRenumbered`

**How it showed.** A program's `PREDICT` had a warm-up in `i`. Its search used the whole budget, and then failed since the best trial could not take a later number.

**Cause.** That was asked only once the trial was known.

**Fix.** The search of a trained program is refused at its start, unless it scores alike and has the same tables at its first two iterations, around its latest version and far beyond. The finder's case now holds. On bcc05fe3 the test fails for the program with a warm-up, and passes for its control.

**Cost.** Such a search is refused even if its best trial would have been late enough. A dependence that shows at none of those numbers still fails at the end.
