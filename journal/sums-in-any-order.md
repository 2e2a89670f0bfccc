# Sums in any order: owners that take turns

## The problem

With products three times as fast and the [chains](round-trip.md) left as they were, the [simulator](pipeline-simulator.md) took `full` only from 10.4 s an iteration to 8.2, or 6.4 with
fewer bytes. And 1,000 nodes were slower than 400, since a micro-batch passed the nodes of each sum in turn. A long [8-bit sum](int8-precision.md) is exact in any order, so its nodes can all multiply at once.
That leaves the question of who adds, on machines where a message costs 0.5 ms of processor time and a byte 12 ns.

Every figure here is **simulated**: seconds an iteration in `weft bench simulate --precision int8`, in single runs of 8 to 16 iterations, with the round trip in brackets. Seeds differ by about 3%.
Products run at 450 billion operations a second, and at 150 in float32. The simulator has been a fifth too hopeful before.

## The rivals

They are in the commit "Let the nodes of a sum that adds in any order multiply at once". The planner chose each one's micro-batch.

| | `quarter` | 25 of four cores | `full` | `target` | `target`, 10 Gbit/s | `thousand` |
|---|--:|--:|--:|--:|--:|--:|
| Mixed precision, with its two chains | 8.73 (0.08) | 2.04 (0.03) | 10.42 (0.49) | 3.27 (0.57) | | 8.46 (2.80) |
| A chain that only adds | 4.45 (0.35) | 1.09 (0.06) | 6.26 (1.56) | 2.39 (1.10) | 1.03 (0.35) | 5.97 (3.15) |
| A binary tree | 4.36 (0.41) | 1.09 (0.06) | 6.27 (1.71) | 2.19 (0.96) | 0.98 (0.32) | 5.28 (2.62) |
| Each node owns some columns | 4.79 (0.75) | 1.13 (0.19) | 6.88 (1.84) | 2.35 (1.15) | 1.08 (0.41) | 5.35 (2.65) |
| Each owns some micro-batches | 4.37 (0.35) | | 5.70 (1.00) | | | |
| **The same, and the owner sends four copies of the result** | 4.29 (0.20) | 1.07 (0.16) | **5.11** (0.57) | **1.76** (0.64) | **0.90** (0.27) | **4.01** (1.41) |

But for `quarter` and `full`, the 8-bit runs had the soft maximum that is described below, and hardly shifted tiles. Without it, the last row has 1.04 for 25 nodes and 4.25 for `thousand`.
On `quarter` and `full`, only the last row has taller pieces of gradients and wider messages. The column for 10 Gbit/s has `--gigabits 10 --byte-nanos 1.5 --message-micros 30 --latency-micros 200`.

Owning columns takes five times the messages, so the planner flees to large micro-batches. Taking turns has the tree's few messages, one hop, and an even load, which is what lets an owner afford further copies.

The tree stays for results that are wanted in one place. The gradient of a normalisation's gain sums over all rows in order, so owners would have to send those rows to one node in float32.
With residual blocks, `quarter` takes 5.73 s with the tree and 5.92 with the chain, against 10.17 in mixed precision.

### How turns are written

A task for each micro-batch would make schedules 64 times as long, and dependent on the micro-batch's size. So a task has a span of 64 *seats*, and micro-batches take their seats in bit-reversed order.
A box's seats are in proportion to its terms, which gives each element one owner on any tiling. The owner decodes each message straight into its own sums. Both ends hold any gate, so no bitmap travels.

It costs links. Among 1,000 nodes, one hears from up to 78 others, where mixed precision has 21. Planning for them takes 1.0 s of a warm core against 0.4 s, and a node's own schedule 19 ms against 9.

### Alignment

An operator says on which multiples it may be cut, and its boxes move to the nearest. That is right on any layout, since operands travel to wherever they are needed. Tiles are dealt in the same unit, so that as a rule none do.
With blocks of a size such as 100, tiles follow the blocks, and slivers of the weights travel in each iteration.

## Against the targets

| | Mixed | 8 bits | Times as fast | Target | Bytes |
|---|--:|--:|--:|--:|--:|
| `quarter`; seeds 1 to 3 in 8 bits | 8.73 | 4.29, 4.17, 4.11 | 2.03 with the same seed | 2.1, **missed** | 69% |
| 25 nodes of four cores | 2.04 | 1.04 | 1.96 | 2.1, **missed** | 64% |
| `full` | 10.42 | 5.11 | 2.04 | 2 | 66%, against 60%: **missed** |
| `thousand`, against `full` | 8.46 | 4.25 | 1.20 | 1.5, **missed** | |

On `full`, arithmetic takes 1.91 s, links 1.15, the slowest node 1.48 and the round trip 0.57. On `thousand` they take 0.78, 0.74, 1.16 and 1.57.
An element of a layer on a grid of 5 by 8 costs 4 x 8.3 bits of sums forward, 7 x 4.15 back, and 13 x 4.1 in broadcasts. No route sends less, so fewer bytes need a coarser grid or fewer levels.
The one check on real machines, of `quarter` without VNNI, sent 6.8 GB where the simulator says 6.7.

### The roofline of `target`

An iteration is 295 trillion operations on 1,600 cores.

| Seconds | These machines | 10 Gbit/s |
|---|--:|--:|
| Products, at 450 billion a core | 0.41 | 0.41 |
| Processor time of the bytes: 29 GB at 11.7 ns, or 42 GB in the plain code at 1.5 ns | 0.21 | 0.04 |
| Of six messages a node for each 128 rows | 0.05 | 0.00 |
| The cable, which works meanwhile | | 0.08 |
| **The limit** | **0.67** | **0.45** |
| Simulated | 1.76, or 2.6 times that | 0.90, or 2.0 times |
| Of which the round trip, and the slowest node | 0.64, 0.36 | 0.27, 0.11 |

Without the cable's limit, the second takes 0.86 s.

## What else was tried

On `full`, unless stated. Compare only within a row.

| Idea | Without | With | Verdict |
|---|--:|--:|---|
| The owner sends four copies, in messages of up to 8,192 columns | 5.67 | 5.18 | Kept |
| It sends all copies | 5.18 | 5.28 | No change |
| Pieces of gradients with 512 rows in place of 256 | 5.28 | 5.11 | Kept, for half the operations. With 768 rows, an earlier pair gave 5.70 and 5.67 |
| A quarter of the batch in flight, or four fifths | 5.18 | 5.47, 5.24 | No change |
| The batch enters over 40% of an iteration | 5.18 | 5.20 | No change |
| A square grid | 5.11 | 5.19 | No change |
| Choose among neighbouring grids by what whole segments leave over | 5.11 | 5.31 | Removed; see "Try choosing a coarse grid by what its segments leave over" |
| The same with borders that line up, and no shifts | 5.00 | 5.06 | |
| Micro-batches of 64 rows on `thousand` | 4.25 | 6.01 | The planner's 128 stay |
| Of 192, with no shifts | 4.01 | 4.08 | |
| Shift tiles only if a soft maximum of the nodes' times falls | 5.11 | 5.00 | Removed; see "Try shifting tiles only if a soft maximum of the nodes' times falls" |
| The same on `thousand` | 4.25 | 4.01 | |
| On `quarter`, three seeds | 4.29, 4.17, 4.11 | 4.16, 4.33, 4.07 | |

**Shifting tiles no longer pays on 400 nodes and more** in the simulator. It leaves the borders of strips ragged, and a node then sends a quarter more messages. The soft maximum gained only by stopping
every shift, and shifting has won on real machines, so it needs a trial there.

### The provisional update, and moving work

| Seconds for 8,192 rows, with no shifts | Exact | [Provisional](provisional-update.md) | Times as fast |
|---|--:|--:|--:|
| `quarter` | 4.16 | 3.80 | 1.09 |
| `full` | 5.00 | 4.42 | 1.13 |
| `target` | 1.76 | 1.50 | 1.17 |
| `thousand` | 4.01 | 3.80 | 1.06 |

It can need over 1.25 times the steps, so it stays an option.

We did not repeat the trial of [moving work within an iteration](pipeline-simulator.md#why-moving-work-within-an-iteration-gains-so-little), but bounded it. On machines that never differ, `full` takes 4.15 s and `thousand` 3.79.
The slowest node is typically 0.4 s over the mean in arithmetic and 1.1 s in its links. Moving weights uses those links, costs the same bytes as before, and now relieves it of a third as much arithmetic. So the verdict stands.

## Wrong guesses

- That a tree would be within 8% of taking turns. On paper their hops take about as long, but its root cannot afford more copies, and it ends 23% slower on `full` and 32% on `thousand`.
- That owning columns would win where messages are cheap.
- That whole segments would need grids of their own. The usual rounds of evening out keep the busiest node within a tenth of the mean at the widths of `PlannerTest`.

## What is left

- The nodes that also hold the first layer move 1.4 times the mean's bytes. They could take turns at that too.
- An owner on `thousand` takes in 7 or 11 messages one after another. A deputy for half of them would save a tenth of the round trip, on paper.
- The cost model takes a product of 64 rows to be 7% slower than one of 128. On three local nodes it was 15%.
