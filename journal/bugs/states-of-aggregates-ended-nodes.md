# One `GROUP BY` with an aggregate whose state is large from the start ended every node

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Reproduction:** G18, which holds now
- **Test:** `FullHeapTest.groupsWhoseStatesAreLargeFromTheStartFailAlone`

**How it showed.** `numeric_histogram(100000, x)` over a thousand groups ended both nodes of a cluster.

**Cause.** Each group's state is allocated whole, and the engine counts states only after a page. No aggregate looked at the heap.

**Fix.** Each aggregate whose state is not of a fixed size asks `HeapAlarm` before each row, and checks the heap while [that is raised](one-constant-cast-ended-the-gateway.md). An `OutOfMemoryError` for one huge state becomes the query's refusal. Our first alarm needed 72% of the heap or fast growth, and still lost a node: under the serial collector a further 27% can fill with no collection in between.

**Cost.** A few loads for each row of such an aggregate, and two calls to the runtime while the alarm is raised.
