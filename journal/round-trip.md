# The round trip: two chains that meet, and fewer messages

## The problem

On 400 nodes a layer is a grid of 5 by 8, and a micro-batch passes about 130 products in turn on its way forward and back. One core hides most of that behind
the gradients. Four cores do not: the [simulator](pipeline-simulator.md) gave the round trip 1.0 s of an iteration of 3.9 s, beside 1.4 s of arithmetic.
Float32 must keep [its chain](chained-sums.md) and its bits. [Mixed precision](mixed-precision.md) was not yet released, so its order of summing was still free.

## Rivals to the one chain

Each keeps the bits independent of the cuts.

| Option | Products in turn, for r nodes | Verdict |
|---|---|---|
| One chain | r | Kept for float32, and for sums of up to 4,096 terms |
| Sum each segment from zero, and add the segments up along the chain | 1, but still r - 1 messages | Not built. A node would write and read about 40 partial results where it now has one, which the cost model prices at a quarter of the product |
| Exact integer sums on a common scale, added in a tree | 1 | Not built. The scale of a row must be known before any node begins, which takes a further sum across the nodes in each layer, or a guess that can overflow |
| Several ascending chains, added at the end | r / k | Not built. A border between chains seldom falls between two nodes, so each further chain sends the sums once more: a tenth more bytes on paper |
| **Two chains from opposite ends, which meet in the middle** | r / 2 | Chosen. Both end at the same node or at neighbours, so they send no more than one chain does |

The meeting point is the first multiple of 128 that is not before the middle. It belongs to the `Summation`, so a border may still fall anywhere: the node whose tile
holds that point ends both chains, and adds them. The kernels do not know of it. The operands of the descending chain are packed with their inner index turned round, and then it is an ascending one.

Two chains also have only 0.71 times the rounding error of one, since the running sums are smaller and are rounded half as often. So they can keep a bit less at
some widths: 9 for `full` and 8 for `rack`, where one chain needed 10 and 9. `MixedPrecisionTest` measures the error at the worst lengths.

Two kinds of sum stay one chain. One is a product of the batch itself, because the kernel for sparse inputs only ascends. The other is any product of a residual network. The nodes
where its sums end also pass the stream on, and with two chains arriving they moved 1.66 times the mean node's bytes among 400, and 1.77 times among 1,000, where `PlannerTest` allows 1.5.
The cost model promised no gain for that, either (7.9 s against 7.8). Keeping one chain only for the sums that join the stream still left 1.53.

## Shorter hops, for both precisions

- **The finished pieces of a tile travel together.** The next product needs all of them before it begins, so sending them one by one bought nothing, and cost a message each.
- **A chain's pieces are cut where its next tiles are cut.** On the way back the tiles of neighbouring strips do not line up, and a piece used to be split into two messages.
- **A node sends a broadcast on to up to four others itself.** That saves one hop of three or four. With eight, a node among 1,000 heard from up to 75 others, where `PlannerTest` allows 50.

## What it gained

Seconds an iteration in `weft bench simulate --gigaflops 150 --iterations 16`, with the round trip in brackets. Several figures in a cell are for the seeds 1, 2 and 3.
The first column is 6557709. Its code and the others' were otherwise the same, and none skipped zeros. None of this has been measured on real machines by itself.

| | Before | Shorter hops | And two chains |
|---|--:|--:|--:|
| `full`, mixed, four cores | 3.91 (1.02), 3.72 (1.15) | 3.63 (0.92) | **3.28** (0.57), **3.24** (0.60) |
| `full`, mixed | 11.58 (0.95) | 10.98 (0.77) | **10.33** (0.48) |
| `thousand`, mixed, 12 iterations | 9.55 (3.55) | 8.96 (3.07) | **8.46** (2.84) |
| `quarter`, mixed, four cores | 2.71, 2.70, 2.72 | 2.58, 2.60, 2.58 | **2.49, 2.54, 2.54** |
| `quarter`, mixed | 9.08, 9.27, 9.26 | 8.86, 9.08, 9.11 | **8.79, 8.87, 8.92** |
| `full`, float32 | 15.64 (2.38) | **14.98** (1.89) | |
| `quarter`, float32 | 12.27, 12.25, 12.44 | **11.63, 12.12, 12.20** | |

On `rack` neither change made a difference, since its round trip was hidden already.

On [real machines](runs-on-real-machines.md#mixed-precision-against-the-first-release), the round trip of `quarter` then took 0.2 to 0.3 s, where it had taken 0.7 to 1.0, but the whole statement's gain over the first release
only went from 1.24 to 1.25. Those were other machines at another hour. On `full`, where the simulator promised most, we have no run without these changes.

## What two chains cost

A tile of 4,864 by 3,072 times 64 rows, with the packing of those rows, on one core of an EPYC with AVX-512 and the kernel that skips no zeros. The variants ran in turn, and each figure is the median of 80, in three processes.

| The tile | Milliseconds |
|---|--:|
| Ascends | 14.4 to 14.6 |
| Descends | 14.3 |
| Holds the meeting point, and adds the two sums | 14.9 to 15.0 |
| Descends from the end of a sum whose length is no multiple of 128, with 34 terms more | 15.3 to 15.5 |

So two nodes of each chain pay 3% and 6%, which the simulator knows only in part: it prices the first at 1%, and the second not at all. In the second case the points of rounding do not line up with the kernel's slabs of 512 terms.
Packing the weights turned round takes 1 to 11% longer, once an iteration.

We have compared how it learns only on a toy. With hidden layers of 128, 4,200 and 128, the mean of the last ten of 40 losses was 0 to 3% above float32's in three seeds. With 4,096, and so one chain, it was 0 to 1% below.
The [longer runs](mixed-precision.md#does-it-learn-as-well) are of `desk`, whose sums are one chain.

## What did not pay

On `full` in mixed precision with four cores, unless stated. These are single runs on earlier states of the code, so compare only within a row. Differences under 2% are noise.

| Idea | Without | With | Verdict |
|---|--:|--:|---|
| Gradient pieces of 64 rows, so that a hop waits less behind one | 3.62 | 3.57 | No change; it takes 44% more operations |
| Gradients in groups of 256 rows | 3.27 | 3.30 | No change |
| Micro-batches of 32 rows | 3.63 | 4.11 | No change |
| Micro-batches of 96 rows | 3.38 | 3.31 | No change. On `full` and `quarter`, no size of micro-batch or piece beat the planner's own choice by more than about 3% |
| A squarer grid, with a cut between rows priced like one between columns | 3.27 | 3.26 | No change |
| Three quarters of the batch in flight | 3.32 | 3.27 | No change; with one core it lost as much |
| Messages that wait for the same peer go in one write, at no price of their own | 3.28 | 3.22 | Not built. Only 8% of the messages find another waiting, and with one core under 1% |

## Wrong guesses

- That two chains would gain 4% with one core and 8% with four, and were not worth building. With the bit that they save, they gained 6% and 10%.
- That the hops had to get shorter by being cut finer. Most of what they gained came from sending fewer and larger messages, which also relieves the slowest node.
