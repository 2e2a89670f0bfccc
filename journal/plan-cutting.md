# Cutting the unrolled plan into frames

## The problem

The unrolled program is endless, and one iteration alone can have 100,000 operators. Every node plans its own schedule, so
it must get pieces of bounded size, and all nodes must get the same pieces. What crosses a cut is held in memory, and ends
the overlap of work on its two sides.

## The cutters

All four are in `planner.frame.cut`; the greedy and the exact one only among its tests, as yardsticks. `FramesTest` checks that the frames of the first three give the bits of plain steps.

- **Ours.** Take whole iterations while they fit (2,000 operators, 4 iterations). At an iteration's end only state crosses,
  and a version needs that anyway. Cut inside an iteration only if it does not fit: for one order of the operators, dynamic
  programming finds the cuts that the fewest bytes cross; a seeded search with a fixed number of steps tries other orders.
- **One frame an iteration.** Unbounded.
- **Greedy**, after Jankov et al. (PVLDB 12(7), 2019): grow a frame by its cheapest neighbour, pricing an edge by the kinds of
  its operators. This is our rendering of the rule and prices in their published code, on our coarser operators, with windows
  of 4 iterations. It is not their system.
- **Exact**: all chains of closed sets, for at most 18 operators.

## Small random programs

1,000 programs of 10 to 18 operators, with matrices of 1 to 64 columns and frames of at most 3 to 8 operators. The greedy
cutter's minimum was 2.

| Cutter | Bytes cut, in all | Optimal | Within 10% | Worst, times the optimum |
|---|--:|--:|--:|--:|
| Exact | 564,084 | 1,000 | 1,000 | 1 |
| **Ours, 1,500 orders** | 564,100 | 996 | 1,000 | 1.03 |
| Ours, 400 orders | 564,288 | 963 | 999 | 1.17 |
| Ours, the program's own order only | 782,052 | 395 | 467 | 56 |
| Greedy | 1,169,232 | 46 | 99 | 128 |

The order matters more than we expected: the best cuts of the natural order miss the 10% mark on half of the programs. The
number of orders was raised after seeing the third row on these same programs. Large graphs get few orders (one besides their
own at 100,000 operators), so these figures say little about them.

## The large network

32 iterations of 12 layers and 6.0 billion parameters, SGD, batch 8,192. The rewrites take an iteration from 115 operators to
103. State is handed from frame to frame where it lies, so it is shown apart from the other bytes.

| Cutter, most operators | Frames | Distinct | State, GB | Other, GB | ms |
|---|--:|--:|--:|--:|--:|
| **Ours, 2,000** | 8 | 1 | 193 | 0 | 77 (cold) |
| One an iteration | 32 | 1 | 771 | 0 | 7 |
| Ours, 200 | 32 | 1 | 771 | 0 | 10 |
| Greedy, 200 | 96 | 12 | 193 | 761 | 1,164 |
| Ours, 40 | 128 | 4 | 771 | 226 | 276 |
| Greedy, 40 | 192 | 24 | 193 | 1,303 | 92 |

The greedy cutter's "other" includes the weights of the three iterations inside each window (up to 578 GB), which ours counts as
state. Both columns together are the fair comparison: 771 against 953 GB at 200 operators, 998 against 1,496 GB at 40. At
200 the gain is modest, and comes from knowing where an iteration ends rather than from clever search.

The frames of 10,000 iterations take 16 ms, because the same frame is returned each time. A program of 104,008 operators with
no repeating frame is bound in 1.2 s, and rewritten and cut into 53 frames in 1.7 s, within a 256 MB heap. (Times are single
runs, on a 32-core machine with a load average near 30.)

## What went wrong

State costs nothing at a cut, so at first the search was free to move a weight's update into a frame before the last reader
of the old weight. Both copies were then alive, which the price did not show: at 40 operators, 275 GB crossed instead of 226,
and a frame grew past its bound by a copy. Readers of a slot now precede its writer in the graph that is cut.

## The rewrites

None changes a bit, because every node of a formula rounds by itself. In order: inline numbers; gate on the activation
rather than on its input; share repeated work; drop dead work; hoist invariants; fuse element-wise chains; give each slot its
own operator. Hoisting comes before fusion, which would bury invariant work inside operators that vary. Sharing runs again
over the spliced iterations. For the standard network that second run finds nothing (3,296 operators either way): what
spanning iterations can gain there is overlap, not less work.
