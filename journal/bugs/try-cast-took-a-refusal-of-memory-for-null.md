# `TRY_CAST` and `TRY` turned a refusal of memory into NULL, which an `INSERT` then stored

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** J1, which holds now
- **Test:** `FullHeapTest.aRefusalOfMemoryIsNeverTakenForABadValue`

**How it showed.** A valid cast of a large constant array gave NULL under `TRY_CAST`, and under `TRY` if it was a cast from JSON.

**Cause.** A checkpoint inside the cast threw the refusal, and the cast caught it as it would any bad value. Only the refusals that `GuardedFunctions` made itself were remembered and repeated, and `TRY` was not among the functions that repeated them.

**Fix.** Every exception that a checkpoint or the guard throws, a cancellation too, is remembered in `Stops`. It is thrown again after `TRY`, `TRY_CAST`, the three JSON functions and each cast from JSON, however they end, and once more at the end of a split's turn, whoever caught it. A refusal while a statement or a task is planned also fails it from outside, because the planner catches a constant's failure and tries again: one such statement filled the heap about ten times over. Without the fix the test failed for `TRY_CAST`; its case for `TRY` passed there.

**Cost.** Two accesses to a thread's variable for each call of `TRY` or of a cast from JSON.

**Second look.** `Stops`, `GuardedFunctions` and `HeapGuard` were read, and no way was found for a refusal to end as a value. No heap was filled anew.
