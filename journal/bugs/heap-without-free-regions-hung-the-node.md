# One `GROUP BY` left G1's heap without a free region, and the node neither answered nor ended

- **Area:** limits
- **Class:** HANG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `FullRegionsTest`, `FullHeapExitTest.soDoesAHeapThatHasFreeBytesButNoFreeRegion`

**How it showed.** On a node with three threads, `numeric_histogram(300000, orderkey) ... GROUP BY custkey` was followed by some 2,000 collections in under four minutes, until we killed the process. It answered nothing meanwhile.

**Cause.** Arrays of 2.4 MB leave part of each 8 MB region unused, so all regions were taken at 87% of the heap's bytes. That is below the guard's 88% and the 90% and 96% of `FullHeapExit`. One of its watchers did get an `OutOfMemoryError`, but the handler that should then end the process needed memory itself.

**Fix.** Under G1 a node holds a few `SpareRegions` softly. The collector takes them back before it fails an allocation, and `Heap` then counts as crowded, and as full unless those and two more can be had after a collection. So the guard stops the query, and has room to do so. The handler allocates nothing. The statement hung a node without the fix and fails alone with it; the two tests were written afterwards. The test of the exit passes without the spare regions, so it does not show those; it was not run with the old handler. Many threads that all allocate such arrays at once may use them up before any comes to a check, and the node then ends.

**Cost.** 40 MB of the heap under G1, of which half is touched. It was 16 MB at first, which [was too little](spare-regions-were-too-few.md). A request for one huge array costs a further full collection.

**Second look.** By reading, regions that one huge array has spent are taken again at the next measurement, and a heap that is under half full never counts as full. Nothing was run. `FullHeapExitTest.suchAHeapCountsAsFullBeforeAnAllocationFails` now shows the spare regions by themselves. Without them its program failed, and so did `FullRegionsTest`.
