# A node went on after its heap had been full, if that had not yet grown to its limit

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `FullHeapExitTest.soDoesAHeapThatIsFullBeforeItHasGrownToItsLimit`

**How it showed.** With a small node's flags, a program that fills the heap quickly got its `OutOfMemoryError` at 76% of the limit. A process that swallowed thirty of them under `FullHeapExit` went on. In a node, any thread could so have failed half way, unnoticed. We saw no wrong answer come of it.

**Cause.** The serial collector enlarges its space for new objects only while that is empty. [The guard had learned that](states-of-aggregates-ended-nodes.md), but `FullHeapExit` still took its 90% and 96% of the limit. Its tests started with a heap that was already at its limit.

**Fix.** It takes them of what the heap can hold at the moment. The test failed without that. Our first version compared what one collection had left with the size of the heap after the next, which had shrunk it, and a healthy node was lost in `HungryQueriesTest.soDoesOneThatOnlyTheNodeMeets`, to judge by its log of collections. Both figures now come from the same collection.

**Cost.** Such a node now ends where it might have gone on.

**Second look.** By reading, the capacity is never taken to be less than the limit of the old generation, or under G1 than the heap's own, so a heap that has merely not grown yet ends no node. Nothing was run.
