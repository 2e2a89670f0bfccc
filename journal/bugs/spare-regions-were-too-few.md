# A node under G1 could end before it had stopped a `GROUP BY` with large states

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `FullHeapExitTest.itThenStillHasRoomForWhatOtherThreadsHaveBegun`, `FullRegionsTest`

**How it showed.** On busy cores `FullRegionsTest` failed three times in six runs, because its node ended with "the node's heap is full".

**Cause.** [The two spare regions](heap-without-free-regions-hung-the-node.md) were too few even for the four threads of the smallest node. Each may be past its check when the collector takes the regions back, and four arrays of 2.8 MB
fill two. The collector's log showed all 64 regions taken at 355 MB, before the guard had stopped the query. G1 needs a whole free region for any new object, so every thread then failed.

**Fix.** A node holds five. We sent the test's three statements again and again. With two regions, two nodes ended within 24 statements. With four, none did in 96, but twice a collection left only one region free. With five, none did in 81, and at least
three were always free. The new test failed ten times in ten with two regions. A node with many more threads can still use up five.

**Cost.** Under G1, 24 MB more of the heap is held back, of which half is touched.

**Second look.** The change and its test were read, and nothing was found. The number rests on measurement, and is no bound, as is said above.
