# Scoring rows with large bags of keys ended nodes, also in the held-out check of an ordinary `TRAIN`

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F9, which holds now
- **Test:** `WideValuesTest.largeBagsOfKeysAreScoredInPiecesWithTheSameBits`

**How it showed.** `predict` of 512 rows with 200 terms of 2,048 numbers each ended a gateway, and a holdout ended two of three.

**Cause.** The vectors of all keys of a chunk were fetched to the heap at once, on the scoring node and twice on the holder.

**Fix.** `VersionVectors` adds up a lookup in pieces of at most 4 MB of vectors, in the order of the entries, which keeps the bits. A chunk also ends once its rows have 262,144 terms. `embeddings()` goes through the same code.

**Cost.** The terms of a bag are counted before they are encoded. A key that occurs in several pieces is looked up in the cache for each.

**Second look.** We read the scoring in pieces, and found nothing. We did not run it.
