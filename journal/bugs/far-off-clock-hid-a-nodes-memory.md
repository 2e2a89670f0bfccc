# The memory of a node with a far-off clock was not watched

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `SharingTest.theMemoryOfBusyWorkersIsWatched`, `SharingTest.thatNeedsNoToken`

**How it showed.** It was known from [the design of tasks](../tasks-without-http.md), although no promise may depend on clocks that agree. A gateway that does not know that a node's memory is full restarts none of the queries that wait for each other there.

**Cause.** Trino asks for a node's memory over HTTP, with a token that expires after six minutes by the clock of the node that is asked.

**Fix.** `MemoryCalls` asks over the links between nodes, which use no clocks. The test sets no clock, since that needs a library. It sends the engine's own requests nowhere instead. It failed without the fix.

**Cost.** The calls between nodes gained `task.memory`.

**Second look.** By reading the change, the call has a time limit and uses no token. Nothing was found.
