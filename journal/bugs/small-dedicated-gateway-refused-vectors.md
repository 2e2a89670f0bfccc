# A dedicated gateway of under 1.3 GB refused to import vectors of over 1 MB

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `ImportMemoryTest.aGatewayWithNoMemoryForTrainingHoldsVectorsInItsShareOfTheHeap`

**How it showed.** It was found by reading [the fix that bounded imports](header-of-an-import-ended-the-gateway.md), which brought it.

**Cause.** Vectors were borrowed from the memory for training, and such a gateway has none.

**Fix.** Vectors that this memory could never hold go on the heap, within the import's share of it. The test needs the new method, so it was seen to fail with that rule taken out. No such gateway was run.

**Cost.** None.

**Second look.** By reading the change, vectors on the heap are claimed before they are allocated. Nothing was found.
