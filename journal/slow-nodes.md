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
everyone the whole excess. So a node counted as faster than typical only after twelve windows in one attempt.

All of those changed shares by a commit and a new attempt, which cost about 6 s. That design is in 5096d4a.

## How it works now

- A large job on several machines begins by measuring all of them at once, for 0.6 s. The reading is a poor guide, and
  counts for the first two iterations only.
- From then on [tiles shift between iterations](shifting-tiles.md).
- A node that stays below 0.3 of the median is left out altogether, unless `nodes = n` needs it. That exception came from a
  failed fault test: a node was taken for a laggard just after two had been restarted, and a job that had asked for 8 nodes
  stayed on 7.

## Taking a laggard back

At first a node that was left out stayed out until the next job, and a job could leave nodes out only five times. No benchmark showed
either, since ours last minutes; we found them by reading the driver with a night in mind. A neighbour's ten busy minutes cost a node
for eight hours, and so did one missed answer to the first measurement.

| Option | Why not, or why |
|---|---|
| Ban it for a while, as a node whose links broke | Each trial of a node that is still slow costs two attempts, and the whole job crawls during it |
| Believe its idle readings, which come with every heartbeat | They are the best of five, and said 237 GFLOP/s of a node that did 122 |
| **Measure it again while it is a spare** | Costs the job nothing unless the node has recovered. Chosen |

Spares get a look after 30 s, then at doubling intervals up to five minutes. A laggard returns if it reads 0.6 of the median, twice the
mark at which it left, and if the time that remains repays an attempt. A node with bad links passes that test and lags again, so its wait grows
fourfold each time: at most five round trips in a night. Evictions are rationed to five an hour, and a job that is nearly over makes none.
In `LaggardTest`, on three local nodes, a node that had been slowed was back 32 s after it left. We have not run this on real machines.

The same reading found that a layout planned for the next attempt was used even if a node had joined meanwhile, and that nobody then asked about
the newcomer again; and that the layout planned for a returning node was thrown away, and planned again while all nodes stood idle.

## A laggard that loses all its tiles

`LaggardTest` once waited three minutes for an eviction, at a load of 245. Its log ended with an early shift of shares, from 12.43 s an iteration to 1.27 s.
We guessed that the crawling node had kept too little work to meet a pause, and that every micro-batch still waited for it. Offering the balancer that
model with one node at a tenth to a fiftieth of the others' speed showed something simpler: in 22 of 24 cases its fresh search gave the node no tile at all.
The failed run's layout was not logged, so we infer that this is what happened there.

Such a node holds nobody up, but it shows no speed. Only a speed that has lasted 12 s makes a laggard, only spares are measured again, and the forecast
for an idle node stays what the plan assumed. So it stayed seated and idle for the rest of the attempt, even after it had recovered. It was evicted only
if a review came while those 12 s still held some of its work.

| Option | Why not, or why |
|---|---|
| Refuse shifts that leave a node without tiles | It gives up the best layout just when a node is slowest |
| Take the planned speed of every node without tiles | Some never had any, and their idle readings could make laggards of the nodes at work |
| **Keep the speed that a node showed as it lost its last tile** | It is evicted, measured again and taken back like any laggard. Chosen |

On three local nodes, with evictions held back by hand until a node had been without tiles for 25 s, the first shift did take all the crawling node's tiles.
It kept its figure of 1.5 GFLOP/s against about 140, was evicted at the first review allowed, and came back.

Grids that line up are exempt, since the balancer parks nodes there on purpose and uses them again. A node that loses its tiles at more than 0.3 of the
usual speed is still not measured again. We saw none lose them at a fifth of the fastest node's speed.

## What is left

Bursts. In a trace of 100 machines, one node needs 18 s in one iteration after 8 s in the one before, and it is busy the
whole time. Among 100 or 400 nodes there is always such a one, and no choice of shares foresees it. That is why the share of
peak falls with the size of the cluster although the mean node's time does not. It would take moving work within an iteration:

- A late node could stop passing messages on for others: about 5% of its time.
- An idle neighbour could compute its gradient: about a quarter of its time, of which half or more is hidden already.

Neither is built.
