# The constants of a short statement filled the heap while it was planned

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `FullHeapTest.largeConstantsAreRefusedOnlyIfThePlanWouldKeepThem`

**How it showed.** `EXPLAIN SELECT ... WHERE name IN (rpad('0', 9000000, 'x'), ...)` with 25 such texts kept the smallest node in one full collection after another, for half a minute when alone and for over a minute beside other queries. With 40, other users' queries had been seen to fail.

**Cause.** The planner computes each constant and keeps it. No account holds that memory, so the guard of the heap can only blame the queries that run.

**Fix.** `FoldedConstants` counts what the calls of one statement are replaced by, less the constants that they replace. The statement fails once its other constants exceed an eighth of the heap. One single constant is still left to the guard, and each of several statements has its own eighth. Without the fix the test's statement was stopped only by that guard, and the test failed.

**Cost.** A statement with over 61 MB of computed constants needs more than the smallest heap. Constants that the planner computes and then throws away count too.

**Second look.** By reading the change, it can only refuse a statement, and never alters a constant. Nothing was found beyond the limits that are named above.
