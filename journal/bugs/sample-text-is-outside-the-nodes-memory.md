# The text behind the catalog `tpch` takes 300 MB that no budget counts

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `IdleMemoryTest.theSampleDatasTextKeepsToWhatTheNodeHasOutsideItsHeap`
- **Known issue:** While the sample catalog `tpch` is read, and for half a minute afterwards, a node can take 300 MB more than its `--memory`. Leave that much to spare on a machine whose users read it.

**How it showed.** `WideValuesTest` came to read `tpch.tiny.nation` between its cases, when it began to share its set-up with `FullHeapTest`. Its four jobs then took a node of 1536M to about 1,800 MB, in three runs of three.

**Cause.** The JVM's own account showed 308 MB outside the heap from that query on. `OffHeapTextPool` keeps the generator's text there, and `NodeMemory` does not know of it.

**Fix.** None has been tried. A loan from `NodeMemory` would refuse `tpch` on a small node that trains, which is where the text was moved off the heap to make room. A mapped file would have to keep to the disk's reserve, and be checked as it is read.
Two ways to need less were thought through, and not built. The generator's seed at every 256th byte would take 6 MB, but each comment would then cost several sentences, on every row of every table. A byte for each word would take about 50 MB, which no budget would count either.
`WideValuesTest` no longer reads `tpch`, as it did not when it was written, and its limit is unchanged. `FullHeapTest` still does.

**Cost.** None.
