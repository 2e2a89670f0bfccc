# A job whose first iterations had far wider examples than the later ones was accepted, and then ran out of memory

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none; it is a cousin of I4
- **Test:** `ShortOfMemoryTest.anEarlyIterationWithWideExamplesRunsWithinAnyBudgetThatIsAccepted`

**How it showed.** A program with 20,000 columns for each example in its first iteration alone was accepted for a budget of 8 MB, and its run failed.

**Cause.** [The check of early iterations](accepted-jobs-ran-out-of-memory.md) left out the matrices that have a row for each example.

**Fix.** `EarlyIterations` also looks at a step in which one of those is larger than in the typical one, and counts one chunk of each buffer that holds slices of the batch.

**Cost.** Such a job is refused if it does not fit with the micro-batch of the typical iteration, though a smaller one might have done.

**Second look.** Read: both kinds of matrix are compared with the typical step. A step that only has more matrices is left to spilling. Nothing was found.
