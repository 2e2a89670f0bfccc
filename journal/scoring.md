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

## What a large model's held-out rows cost

On `rack`, judging a job's result took two to three minutes. We had priced a scored row at a third of a trained one, which is true of the arithmetic alone. By our count, a row
also sent 0.9 MB, where training in float32 sends 0.6 MB, and a byte costs those machines 12 ns. We changed four things together, and judging went from 113 s to 55 s, with the same loss
([the runs](runs-on-real-machines.md#what-a-holdout-and-the-third-copy-cost)). We did not measure them one by one.

| Before | Now |
|---|---|
| Each tile went to one of its two holders by a hash. With one or two large tiles to a node, some nodes got twice their share, which set the pace and overflowed their caches | `EvenShares` gives each holder one file |
| Activations and sums travelled as plain floats | They use training's [lossless code](wire-format.md), which halves the bytes or better for activations |
| A file of 1,024 rows was scored by any of its holders, so the last node finished long after the first | Files of 512 rows are dealt out in turn to all nodes |
| Every node kept a whole sample of its own, and read those rows' vectors, before the lowest ranks were known | A scan looks only among the ranks that should hold twice the sample. If the source has shrunk, a second scan looks among all |

A scored row still costs as much as one trained in mixed precision, since partial sums return to the scoring node and hardly compress. So the default sample went from eight batches to three. That is less
work, and no gain in speed. Running the forward pass in the executor, on the weights that it has in memory, should reach the third that we first assumed; it is not built.

The same runs showed a healthy job as stalled while it was judged. A standstill was declared after 20 s without a moving query, and scoring is no query.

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
