# A hungry planning filled the heap in one step

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** `HostileClientsTest`, in one run of two
- **Reproduction:** none
- **Test:** `FullHeapTest.aHungryPlanningIsStoppedWhileTheHeapHasRoomForItsNextStep`

**How it showed.** The row pattern `A{2000000000}` ended a gateway with "the node's heap is full", instead of failing alone.

**Cause.** The guard let a planning go on until 88% of the heap was in use, and a node ends at 96%. But the pattern's instructions are in one of the JDK's lists, which grows by 80 MB, or 16% of the smallest heap, with no checkpoint before it.
The outcome depended on what else the node held. We varied the heap instead. With 435 MB the step fitted. With 419 MB it only just fitted, and live objects took 96 to 97% while the list was copied, so a collection at that moment would have ended the node. With 406 MB it did not fit, and the statement failed with a bare "Java heap space" after 44 s of retries.
The gateway's log ends with the same pair of full collections that comes before the step in these runs. The end itself did not recur in 14 tries at 419 MB. Our first guesses, a small young space and the probe of links, are not needed to explain it, though any thread's allocation can bring that collection.

**Fix.** A planning that has allocated a third of the heap is checked when 70% is in use beyond what queries have counted, and stopped if 62% is live. So with this pattern the heap now peaks at 86% at most.

**Cost.** The largest planning that succeeds is smaller by 16% of the heap. A running query's own lists can still take such a step from 88%; we know of no statement that does.
