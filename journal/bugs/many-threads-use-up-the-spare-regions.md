# A `GROUP BY` with very large states can end a node that has many cores and little memory

- **Area:** limits
- **Class:** CRASH
- **State:** open
- **Found by:** the developers, who had recorded it (N41)
- **Reproduction:** none
- **Test:** `FullHeapExitTest.soItHasOnANodeOfManyThreads`

**How it showed.** A node of 32 threads and a heap of 512 MB ended with "the node's heap is full" at the fourth `SELECT count(h) FROM (SELECT numeric_histogram(350000, n) h FROM TABLE(sequence(1, 64000000)) t(n) GROUP BY n % 5000)` or its like. It had outlasted twelve such statements over a small table.

**Cause.** Probably [its five spare regions](spare-regions-were-too-few.md), which suffice for four threads that are past their check. The test shows that they do not for 32.

**What was tried.** Nothing. Regions for all its threads would take over half of such a heap, so the threads would have to be bounded by the heap.

**Until it is fixed.** Give such a node more memory, or fewer cores.
