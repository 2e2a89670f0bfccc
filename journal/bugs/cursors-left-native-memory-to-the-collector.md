# Reading stored vectors left native memory to a collector that had no reason to run

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an outside review of 45dc9e81, by reading
- **Reproduction:** none
- **Test:** `ShardWriterTest.openCursorsHoldNextToNoNativeMemory`, `DirectGarbageTest`

**How it showed.** A hundred cursors over stored vectors held 52 MB outside the heap, and only a collection freed that. Commits that merge runs open such cursors, and so do scans of a model's vectors. We did not see a node pass `--memory` for it.

**Cause.** Each `RunCursor` took half a megabyte from an automatic arena. The JVM forces a collection only at its limit for such memory, which was all of the node's.

**Fix.** A cursor's pages lie on the heap, and only its current row does not. `DirectGarbage` forces a collection once such memory, whoever took it, has grown by 64 MB. The cursor's test failed without its fix.

We did not make the cursor closeable. It has five kinds of reader, some of which the engine abandons on any thread, and memory that is freed under one of them would end the process.
Nor did we lower the JVM's limit, which also fails buffers that are in use. Among 403 nodes of a full job, the median one had 7 MB of them, and the largest 105.

**Cost.** Each row is copied once more, which we did not time. A node whose buffers in use grow by 64 MB pauses once for a full collection.
