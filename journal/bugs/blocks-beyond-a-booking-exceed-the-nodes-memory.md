# A job that shares a node can take more memory than was booked for it

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `ShortOfMemoryTest.aRunThatOutgrowsItsBookingSpillsRatherThanTakeAnothersMemory`
- **Known issue:** When jobs share a node and one needs more than was estimated, for example in a large first iteration, the node can exceed its `--memory` by the difference. Leave the machine some memory to spare, or run such jobs one at a time.

**How it showed.** A run that could have kept to its booking by spilling touched more, although another account held all the rest of the node's budget. We have shown this in the executor only, and not with processes.

**Cause.** A run's pool is as large as what was free when it started, and it spills only when that is full. [`NodeMemory`](jobs-together-exceeded-the-nodes-memory.md) counts its blocks, but is asked only for the rows of keyed tables.

**Fix.** None yet, and none was tried. The pool must ask the account before it touches new pages, and spill when refused. But it may never be refused what one task pins at once, and the pool does not know that floor.

**Cost.** None.
