# A `GROUP BY` with very large states could end a node that had many cores and little memory

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the developers, who had recorded it (N41)
- **Reproduction:** none
- **Test:** `FullHeapExitTest.soItHasOnANodeOfManyThreads`

**How it showed.** A node of 32 threads and a heap of 512 MB ended with "the node's heap is full" at the fourth `SELECT count(h) FROM (SELECT numeric_histogram(350000, n) h FROM TABLE(sequence(1, 64000000)) t(n) GROUP BY n % 5000)` or its like. It had outlasted twelve such statements over a small table.

**Cause.** [Its five spare regions](spare-regions-were-too-few.md), which suffice for four threads that are past their check. The test showed that they do not for 32.

**Fix.** A node holds a spare region for every two threads of queries, and three for itself. Regions for 64 threads would take over half of such a heap, so queries get at most one core for each 256 MB of it (`Heap.queryCores`). That also bounds the turns that have overrun.
The test took 32 arrays in 512 MB, which no node does any more. It now takes one for each thread that a node of 32 cores has, in three heaps, and fails in 2 GB with five regions. The number of regions still rests on measurement, and is no bound.
With that statement, real nodes of 32 threads and a heap of 2 GB ended three times in three, by the second statement. With the fix, five outlasted 32 statements. With 512 MB neither kind ended this time.

**Cost.** A node with under 768 MB of `memory` for each core runs its queries on fewer cores; training keeps them all. Under G1 each core of queries beyond two holds back 8 MB of the heap, of which half is touched.
