# Slow nodes

## The problem

Updates are synchronous, so an iteration lasts as long as its slowest node. Our virtual machines differ far more than the
figures that we designed with (mean 193 GFLOP/s, fifth percentile 165). With all of them busy, OpenBLAS gave a mean of 136
to 142, from 66 to 206, and most machines moved between about 120 and about 170 within minutes: they share a core with a
neighbour. A few stayed near 85 all day.

Since [the bits do not depend on the cuts](chained-sums.md), shares can follow speed. The question is which speed.

## What we tried

All on the same 25 machines, one run each, in seconds an iteration. The mean node was busy for 9.2 to 9.7 s throughout.

| Shares follow | Iteration | What went wrong |
|---|---|---|
| Each node's best idle reading | 14.8 | It says 237 GFLOP/s of a node that then does 122 |
| A reading of all nodes at the same moment | 14.8 | Lucky nodes get too much |
| Then the speed shown in two iterations | 14.4 | One node had a bad moment, and was left a third busy |
| Then arithmetic and links judged apart | 14.2 | A node at 195 GFLOP/s got twice the typical share, and was the slowest whenever its luck ended |
| Then no node counted as better than the median, and each judged by its bad iterations (the upper quartile) | 13.4 | This run also had the [executor's changes](executor.md) |
| Then a slow first reading believed in full, and a new layout priced at its measured cost | 12.2 | The compiler's thresholds were raised in the same build |

The errors are not symmetric. Too little work for one node costs its share, a few percent of one part in 25. Too much costs
everyone the whole excess. So a node counted as faster than typical only after twelve windows in one epoch.

All of those changed shares by a commit and a new epoch, which cost about 6 s. That design is in 5096d4a.

## How it works now

- A large job on several machines begins by measuring all of them at once, for 0.6 s. The reading is a poor guide, and
  counts for the first two iterations only.
- From then on [tiles shift between iterations](shifting-tiles.md).
- A node that stays below 0.3 of the median is left out altogether, unless `nodes = n` needs it. That exception came from a
  failed fault test: a node was taken for a laggard just after two had been restarted, and a job that had asked for 8 nodes
  stayed on 7. Without `nodes`, a node that is left out is not measured again until the next job or the next leader.

## What is left

Bursts. In a trace of 100 machines, one node needs 18 s in one iteration after 8 s in the one before, and it is busy the
whole time. Among 100 or 400 nodes there is always such a one, and no choice of shares foresees it. That is why the share of
peak falls with the size of the cluster although the mean node's time does not. It would take moving work within an iteration:

- A late node could stop passing messages on for others: about 5% of its time.
- An idle neighbour could compute its gradient: about a quarter of its time, of which half or more is hidden already.

Neither is built.
