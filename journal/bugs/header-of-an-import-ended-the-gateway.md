# One import with a header of millions of objects ended the gateway

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G19, which holds now
- **Test:** `FullHeapTest.aHeaderOfMillionsOfObjectsIsNotReadIntoATree`

**How it showed.** A header of 16 MB with five million empty objects filled the heap.

**Cause.** It was read into a tree in one call, outside every account. Vectors of keys took up to 1 GB outside the heap for each table, on the word of the header.

**Fix.** The tokens of a header, and of the encoding within it, are counted before either is read into objects. `ImportMemory` has each import claim its heap first: a quarter for a user and three eighths in all. Vectors are borrowed from `NodeMemory`.

**Cost.** An import can be told to try again while other large ones run, and its vectors must fit in the gateway's free training memory. The limit on a header now goes by the heap, and is 22 MB with the smallest.

**Second look.** We read `ImportMemory`, and found no leak of a claim. A dedicated gateway of up to about 1.3 GB has no memory outside its heap, and so refused any table of vectors over 1 MB, which is [now mended](small-dedicated-gateway-refused-vectors.md).
