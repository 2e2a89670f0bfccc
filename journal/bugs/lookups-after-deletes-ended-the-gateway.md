# Lookups in a table with many deleted rows ended the gateway

- **Area:** sql
- **Class:** CRASH
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (I301)
- **Test:** `RacingChangesTest.manyReadersShareOneCopyOfFewLayersThoughTheCacheHoldsNone`

**How it showed.** Five `DELETE`s each took a row from each of 20,000 files. Then 40 lookups at once filled a heap of 512 MB.

**Cause.** The layers of deleted rows had outgrown their cache, so each statement decoded all of them for itself, and nothing counted that.

**Fix.** A node holds each layer once, in a quarter of the memory, and decodes large ones in turn, when the heap has room. Layers that name the same files again and again are joined. An `INSERT` no longer joins layers. See [the design](../memory-of-upkeep.md).

**Cost.** Their cache may take a sixteenth of the heap, where it took a thirty-second. A change sometimes rewrites all layers.

**Seen to fail.** The test fails with the fix taken out.
