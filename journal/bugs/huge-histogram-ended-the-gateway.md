# A histogram of millions of buckets ended the gateway

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** a search for statements that fill the heap in one call
- **Reproduction:** none
- **Test:** `WideValuesTest.aHistogramOfMillionsOfBucketsFailsOnlyItsStatement`

**How it showed.** `numeric_histogram(5000000, id)` of twenty million numbers ended a gateway with a heap of 512 MB in two seconds.

**Cause.** By Trino's source, each bucket becomes objects that nothing counts when buckets are merged or returned. We suppose that those loops outran the heap's alarm, but did not trace it.

**Fix.** A histogram is refused once it holds over a million different values for each GB of heap.

**Cost.** None for smaller ones. Other loops of this kind may exist.
