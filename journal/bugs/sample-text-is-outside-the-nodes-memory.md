# The text behind the catalog `tpch` took 300 MB that no budget counted

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `IdleMemoryTest.theSampleDatasTextKeepsToWhatTheNodeHasOutsideItsHeap`, and `ReplayedTextPoolTest` for the text itself

**How it showed.** `WideValuesTest` came to read `tpch.tiny.nation` between its cases. Its four jobs then took a node of 1536M to about 1,800 MB, in three runs of three.

**Cause.** The generator's text was kept outside the heap, and `NodeMemory` did not know of it.

**Fix.** `ReplayedTextPool` keeps only the generator's seed for every 128th byte, and has the library write each comment again. Those 12 MB come from the 400 that are meant for the JVM itself. The thread that freed the text and shrank the heap is gone, with its test.
A loan from `NodeMemory` would have refused `tpch` on a small node that trains. A mapped file would have to keep to the disk's reserve, and be checked as it is read. A byte for each word would take about 50 MB. None of those was built.

**Cost.** Reading `tpch` is slower. On a node of one thread and 1 GB, one run each, a checksum of the comments of `sf1.lineitem` took 5.5 s instead of 3.0, and of `sf1.orders` 2.8 s instead of 2.6. The checksums were equal. After `tiny.nation` the node had 439 MB instead of 687.
