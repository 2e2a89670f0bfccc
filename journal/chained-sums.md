# Partial sums travel along a chain

## The problem

Replay after a crash must give the same bits, and float addition depends on order. A product whose inner index is spread
over five machines has to add five partial results somehow.

## Options

| Option | Bits depend on | Bytes | Hops before a result is ready |
|---|---|---|---|
| Each node multiplies from zero; the partial results are added in key order (reduce-scatter) | Where the cuts are | r - 1 copies | 2 |
| The same, in a fixed tree | The cuts and the tree | r - 1 copies | log r |
| Each node receives the sums so far, and continues the same fused multiply-adds | Nothing | r - 1 copies | r |

The first two make the cuts part of the model's definition. A dead node then needs a spare to take over exactly its
tile, a slow node can only be replaced whole, and 25 machines under ten layers leave five idle. We did not build them:
the freedom to cut anywhere looked worth more than their shorter path. That held on 25 and 100 machines, where the round
trip hides behind the gradients. On 400 it does not, so mixed precision, which was free to choose, has [two chains that meet](round-trip.md).

## What the chain buys

- One reference is enough. `language.Interpreter` evaluates a step on whole matrices in one thread, and `ExecutorTest`
  checks 160 random layouts against it, bit for bit: any widths, blocks of 4 to 128, 1 to 13 unequal nodes, pipelines,
  grids and replicas, each wire code, from version 0 or resumed. It passed the first time it ran.
- Any number of nodes can be kept busy, in shares of any size, and the shares may change [between any two frames](shifting-tiles.md). Losing one of 25
  nodes costs about its share and needs no spare ([layout](layout.md), [slow nodes](slow-nodes.md)).
- Scoring a model at the nodes that hold it gives the same bits as scoring it in one place.
- Received sums land in the buffer that the kernel adds to. There is no adding pass.
- Sums over the batch chain in the same way, so data-parallel replicas give the same bits as well.

## What it costs

- **Latency.** On 400 nodes a layer is a grid of 5 by 8, so a micro-batch makes 13 hops in each layer, forward and back.
  Tiles are worked in pieces of 1,024 columns, so that the next node starts before this one has finished. With
  micro-batches of 128 rows the way back took 3.3 s on 400 machines, of an iteration of 18.9 s, where the cost model
  expected 2.3 s for both ways. Smaller pieces, and pieces that line up between neighbours, gained nothing on paper:
  what they save in waiting they spend on messages.
- **Data-parallel replicas wait for each other in turn.** A gradient is cut into twice as many pieces as there are
  replicas to keep them busy, but a tree would be better for a small model on many nodes.
- **A little accuracy.** One chain has about twice the rounding error of OpenBLAS's blocked sum: 5.8e-7 against 3.0e-7
  relative, at an inner length of 1,024.
