# A small node's resident memory creeps up for hours under a steady load

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Found by:** the benchmark of a long night
- **Reproduction:** none; [the long night](../testing.md#a-long-night) shows it
- **Test:** `IdleMemoryTest.theSameStatementAgainAndAgainTakesAtMostThriceWhatItHolds`, which shows that bursts of work still enlarge the heap for garbage; `SteadyHeapTest` for the part that is fixed
- **Known issue:** On a node of one or two cores, bursts of work enlarge the heap with garbage, and the node keeps that memory. No long night has passed. We have not seen a node pass `--memory`, so let each node have all of that.

**How it showed.** The long night allows 0.5 MB a minute, and both of its runs failed, with 1.8 to 2.9.

**Cause.** We traced gateways with the JVM's own account of its memory, the collector's log, the kernel's map of the process and malloc's statistics.

| Part | What it did |
|---|---|
| The heap | Some 15 MB a minute grow old and then die. The serial collector enlarges its space for old objects rather than collect it. After a collection it gave back all but five times what was live, and then took it again |
| Live objects | They move between 105 and 170 MB, in caches that have bounds. The heap's size multiplied that by five |
| Malloc | Training's rows, in blocks of 29 MB, lay among the small blocks: 130 to 150 of its 330 MB were holes. We asked it for huge pages, so the kernel filled the holes of its main heap again after they were trimmed. 20 to 100 MB were resident and unused |
| Compiled code and classes | They gain 20 to 30 MB an hour after the first half hour, more and more slowly |
| The job's own memory | It is between 0 and 120 MB, as the job is planned anew after a fault and gives the node another share |

**Fix.** It is partial.

- The heap of a small node no longer shrinks by itself, and `SteadyHeap` collects its old objects just before it would grow. It does so only after the first ten minutes, at least three minutes after another full collection, and if at most 200 MB were live.
  So the heap stays as large as the largest burst has made it. That is a level and not a saving, and a leak of objects now shows in resident memory only once it nears that level.
- Malloc maps each block of 4 MB or more by itself, and is not asked for huge pages. Model blocks do not come from it, and keep theirs.
- The code cache of a small node is in one piece, so that optimized code can take the room of the code that it replaces. We did not measure what this saves.

We ran two shorter nights with the seed 105146, both at once on four cores that tests also used. Neither had quite the final flags. The figures are medians of each quarter of an hour, in MB.

| Run | Node | Resident memory | The heap's part, after the fifth minute |
|---|---|---|---|
| Sixty-eight minutes with 16 faults. A script outside the nodes applied the rule of `SteadyHeap`, and malloc had no huge pages but its usual thresholds | Gateway 0 | 1,446, 1,511, 1,427, 1,520, 1,527 | 861 to 864 |
| | Gateway 2 | 1,522, 1,606, 1,559, 1,620, 1,662 | 942 |
| Forty-four minutes without faults. The final code, but malloc still had huge pages | Gateway 0 | 1,542, 1,562, 1,575 | 948 |
| | Gateway 2 | 1,478, 1,507, 1,511 | 946 |
| | The worker | 1,320, 1,383, 1,395 | 685 to 893, and within 13 MB after the tenth minute |

So the heap is flat. What remains is compiled code, which alone takes most of the night's allowance, and the job's share, which rose from 55 to 115 MB on gateway 2 in the first run. The night may therefore still fail.
The run without faults went on to its end at 55 minutes, and **failed**, with 765 and 525 kB a minute. It compared earlier quarters than a night of two hours does, in which more code is compiled.
The run with faults ended at 85 minutes, and **failed** too. Gateway 0 lost 658 kB a minute and gateway 2 gained 2,357, with level heaps: the job's memory had gone from about 55 MB on each to none on the one and 185 on the other.
[A whole night with the final flags](../testing.md#a-long-night) **failed** in the same way: one gateway gained 1,347 kB a minute, and the other lost 1,003.
The fourth night, in which a job [keeps its layout](../leaving-and-joining.md) after a fault, **passed this check,** with 73 and 0 kB a minute. So what stays open is the heap that a burst leaves.
We did not see `SteadyHeapTest` fail with the fix taken out, but its cases that switch the rule off show the heap growing.

An earlier attempt collected every three minutes from the start, and gave back all but twice the live data. Memory grew all the same, and on starved cores that pause took 2.5 s, deposed the leading gateway, and failed `PromisesTest`.
G1 would collect old objects without such a pause, but would cost training some speed, and the guard of the heap would behave differently.

No setting of the collector that we tried keeps the open test's statements to its 300 MB. These are single runs on busy cores.

| Collector | MB gained at the peak | Full collections |
|---|--:|--:|
| As it is | 875 | 4 |
| G1 with one thread | 783 | 0 |
| Serial, with 64 MB for new objects | 661 | 9 |
| Serial, shrinking to twice the live data | 715 | 7 |

Even after shrinking to 302 to 394 MB, the serial heap filled to over 600 before its next full collection. It would take a forced one after about every statement, at 0.2 s each.

**Cost.** A small node keeps the heap that a burst has needed: the night's gateways sit at 1.4 to 1.7 GB from the start, where they began at 1.2 and ended at 1.7. In these runs `SteadyHeap` paused a gateway every 20 to 30 minutes, for 0.6 to 1 s on starved cores;
the collector's own pause, which it replaces, would have come a third to a half later. Training's rows and scoring's weights no longer lie in huge pages, and each block of 4 MB or more is mapped anew. We did not measure that.
