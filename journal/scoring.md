# Scoring a model that fits on no node

## The problem

`predict` must use one version, give the bits that training's forward pass gives, and work for 24 GB of weights on nodes
of 16 GB that are training at the same time.

## Options

The figures are arithmetic for a layer of 24,000 x 24,000 on a 6 x 6 grid and a chunk of 64 rows, not measurements.

| Option | Moved for the layer | Bits |
|---|---|---|
| Stream the weights to the rows | 2.3 GB | The same |
| Send activations to all tiles at once, and add their products | 74 MB | Depend on the tiling |
| Send activations and the sums so far, tile after tile | 104 MB | The same |

We took the third. Each element stays one chain of fused multiply-adds, so `FeedFaultsTest` can compare a model of 69 MB
that is scored across four nodes with a loop of `Math.fma`, bit for bit, and again after a node is killed. It costs six
round trips for that layer instead of one. A version that fits in a node's cache (1/32 of its memory) is copied instead,
by the same code without the calls.

Weights are cached as packed panels of up to 1,024 x 1,024. Scoring cycles through them, which is the worst case for
evicting the least recently used, so a panel in recent use is never evicted and the overflow is read again.

Every activation returns to the scoring node between tiles. Passing sums from holder to holder would halve the traffic,
but would need a protocol where this needs one call with a fallback. It has not been measured at the target's size.

## Keeping to the quota

The quota of CPU was charged after each page, and forgives debt beyond two seconds. But a page can have 131,072 rows, which is minutes of
arithmetic for a wide model, and a gigabyte of probabilities for one with a thousand classes. Holders were not charged at all.

Pages are now cut into slices. That alone is not enough, since a slice cannot usefully be smaller than a chunk, and a chunk of a large model takes
seconds. So long scoring also waits between panels, on threads of its own, where sleeping holds up neither a job's held-out loss nor a few rows'
prediction. Each request says whether it is such work, and the holder then does the same. Hundreds of nodes may all come to the first layer's holders,
each with megabytes of activations, so a holder refuses more than eight waiting requests, and their senders back off. That has not been tried on many machines.

Two endless queries with a model of 69 MB, on two nodes that each train with one thread, one run each: the scoring threads took 1.9 cores in all without the quota, and 0.20 with it.
The first version of that test passed without the quota too, as it counted the queries' start as time in which they had been held back.

## evaluate

A table function that sees all rows runs on one node. We split it in the plan: a partial step where the rows are, and a
final step on their totals. Totals are counts and exact sums, so the result does not depend on the split. For the AUC we
count examples by probability, exactly while there are at most 131,072 different ones, and then drop low bits of the
float, measured from the nearer of 0 and 1. Equal-width bins would put most of a good model's examples in the two end
bins. In `RankingTest`, 256 bins stay within 0.001 of the exact area for 6,000 examples of a confident model.

On four nodes of a busy machine, `evaluate` took 9.2 s for 2 million rows of 256 inputs and 16 classes (one run, cold).

## Fashion-MNIST

One hidden layer of 256, Adam, batches of 500: 600 iterations at 0.002 and 120 at 0.0002 get 8,872 of the 10,000 test
images right. That was the first setting tried.
