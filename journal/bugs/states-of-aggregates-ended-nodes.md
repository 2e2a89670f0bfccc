# One `GROUP BY` with an aggregate whose state is large from the start ended every node

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G18, which holds now
- **Test:** `FullHeapTest.groupsWhoseStatesAreLargeFromTheStartFailAlone`

**How it showed.** `numeric_histogram(100000, x)` over a thousand groups ended both nodes of a cluster.

**Cause.** Each group's state is allocated whole, and the engine counts states only after a page. No aggregate looked at the heap.

**Fix.** Each aggregate whose state is not of a fixed size asks `HeapAlarm` before each row, and checks the heap while [that is raised](one-constant-cast-ended-the-gateway.md). An `OutOfMemoryError` for one huge state becomes the query's refusal. Our first alarm needed 72% of the heap or fast growth, and still lost a node: under the serial collector a further 27% can fill with no collection in between. Our second learned of collections through a weak reference, and lost a node under G1, which does not clear one that it has had to move among the old objects. The alarm now goes by the collectors' own counts. A third loss showed that the serial collector enlarges its space for new objects only while that is empty, so a heap of 495 MB was full at 417 MB, below the guard's 88%. `Heap` now judges by what the heap can hold at the moment.

**Cost.** A random number for each row of such an aggregate, a look at the collectors for one row in 16, and two calls to the runtime while the alarm is raised.

**Second look.** Run under G1 with other sizes. 300,000 buckets [hung the node](heap-without-free-regions-hung-the-node.md), which is now fixed. Large states of `max(x, n)`, `approx_most_frequent`, `array_agg` and a window ended no node.
