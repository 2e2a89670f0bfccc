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

An independent test of bcc05fe3 (N218) listed that this still miscounted uneven keys: one common value made all the others seem to repeat. So the estimate now goes only by the keys that the sample has once and twice, and the report says "or more that the sample missed".
`DistinctCountTest` shows it, and was not run without the fix.

**Cost.** A long tail of keys is still counted too low, which no sample can avoid. Keys that repeat too seldom for the sample to show are counted too high.
