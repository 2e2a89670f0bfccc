# One cast of a constant to wide rows could end the gateway

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** J3, which holds now; it depends on timing, so that proves little
- **Test:** `FullHeapTest.aConstantThatIsCastToWideRowsEndsNoNode`, `FullHeapExitTest.aHeapThatStaysNearlyFullEndsTheProcessOnlyIfNothingCanBeFreed`

**How it showed.** A cast of 600,000 empty JSON objects to rows of 100 fields ended the node, or kept it collecting for minutes.

**Cause.** The loops of the cast had no checkpoints for their first second, and then looked at the heap once in 1,024 rounds, in which all hundred builders grow. `FullHeapExit` ended the process without trying anything else.

**Fix.** `HeapAlarm` looks at the heap after each collection. If that leaves over 60%, or over 35% and an eighth more than the last, the hot loops get their checkpoints, and these look every 16 rounds; over 73%, in each round. If the heap stays over 90% through ten collections all the same, `FullHeapExit` first fails all clients' statements and empties the caches, and ends the process only if that does not help. A collection that leaves over 96% still ends it at once: any thread may then have had an `OutOfMemoryError` and swallowed it, and we found no way to know that none of the catalog's has. So code without checkpoints that fills the heap in one call can still end a node. We know of no such statement now: `ExtremeArgumentsTest` calls every function that the engine lists, and three of its rounds, 1,631 calls, ended no node and cost the job no attempt. Without the fix the cast of the first test had not ended after several minutes; the second test needs the new code to compile.

**Cost.** While [the alarm is raised](../query-speed.md#false-alarms), and for a minute after, loops over rows run with their checkpoints, which cost a filter 15% and a `LIKE` 40% when [they were measured](../stopping-queries.md#what-it-costs). We did not measure the more frequent looks.

**Second look.** Under G1 the cast failed alone, as did a huge `array_join`, `regexp_extract_all` and `transform`. But the 96% was missed by a full heap under [the serial collector](heap-that-was-full-below-its-limit-went-unnoticed.md) and under [G1](heap-without-free-regions-hung-the-node.md).
