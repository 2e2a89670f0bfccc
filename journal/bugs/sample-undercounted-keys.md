# A fit to a sample took its keys for all that the source has

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of [drawing before the join](../drawing-before-the-join.md), before its release
- **Reproduction:** none
- **Test:** `StagedSourcesTest.keysAreCountedForTheWholeSource`

**How it showed.** A column of about 670,000 customers was said to have 217,884. With one row in 256, the count can be that many times too low.

**Cause.** Rows were scaled up to the source, but different keys were not. Their number sizes the counters of rare keys and the memory for vectors. It also tells names from free text, and decides the warning that keys never repeat.

**Fix.** `DistinctCount` finds how many equally common keys would have given that sample. If it sees no repeats beyond its own error, it takes the source to have none.

**Cost.** Uneven keys are still counted too low. Keys that repeat too seldom for the sample to show are counted too high.
