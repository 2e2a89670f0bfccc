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
A product of the batch itself stays one chain, because the kernel for sparse inputs only ascends.

## Shorter hops, for both precisions

- **The finished pieces of a tile travel together.** The next product needs all of them before it begins, so sending them one by one bought nothing, and cost a message each.
- **A chain's pieces are cut where its next tiles are cut.** On the way back the tiles of neighbouring strips do not line up, and a piece used to be split into two messages.
- **A node sends a broadcast on to up to four others itself.** That saves one hop of three or four. With eight, a node among 1,000 heard from up to 75 others, where `PlannerTest` allows 50.
