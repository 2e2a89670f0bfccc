# Scoring one row with a long bag ended the gateway

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of 377fade0 (V11)
- **Reproduction:** V11
- **Test:** `WideValuesTest.everyFunctionScoresALongBagAndRefusesOneThatWouldFillTheHeap`, `EncodingMemoryTest.longRowsTakeTurnsAndShortOnesNeverWait`

**How it showed.** `predict` of one row with ten million embedded integers ended a node with a heap of 512 MB.

**Cause.** Encoding makes objects for each term, on threads that no query's account covers. [An earlier fix](scoring-bags-ended-nodes.md) bounded the terms of a chunk, but always admitted one row,
and each of many threads had such a chunk. Cached encoders also kept the room of the longest bag that they had met.

**Fix.** `EncodingMemory` is a quarter of the heap, from which a thread reserves what its rows need before it takes them apart. All scoring functions, held-out checks and training's examples go through it.
`InputColumns`, where rows leave the engine, refuses a row that needs more than all of it. The sample of `feature_importance` counts as its query's memory, and cached encoders keep nothing of a row.

**Cost.** A row may have about a million elements for each GB of heap, where a few times that used to work with luck. Chunks of long bags take turns on a small heap. The size of each text and bag is read once more; we did not measure that.
