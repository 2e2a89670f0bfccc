# Shifting tiles while the job runs

## The problem

An iteration lasts as long as its slowest node, and on shared machines that is a different node every minute
([slow nodes](slow-nodes.md)). New shares took a commit, a drained pipeline and a reload, about 6 s, so a job changed them
once or twice and then lived with what came. In a trace of 100 machines the mean node was busy for 9.4 s, three nodes for
12 to 18 s in iteration after iteration, and the iteration took 16 s.

## Options

| Option | Verdict |
|---|---|
| Remember speeds from the last job | Not built. Speeds do not last five minutes: even the best fixed shares, chosen in hindsight, leave the slowest node 29% behind |
| Pairs of nodes hold the same tile, and take micro-batches as they can | Not built. About the same bytes on paper, but every hop would have to be routed on the fly, and the sum over the batch needs each twin's rows to be contiguous |
| A neighbour computes a late node's gradient | Not built. The round trip already hides most of that gradient |
| A few slow nodes stand by as spares | Removed (it is in 5096d4a). It never showed a gain, and it left 2 of 100 nodes idle for a whole job on one reading |
| Move tiles between two iterations, in the same attempt | Built |

The last is possible because [the bits do not depend on the cuts](chained-sums.md). Nothing is committed, and nothing new
can go wrong: a failure during a move ends the attempt like any other.

## How it works

- Every report says what the node has done up to that moment. `SpeedEstimate` turns that into a speed: the work, as the cost model
  prices it, over the time that it took. One number is enough. If the model misjudges a place, the next round corrects it.
- A long iteration is granted only when the one before it is half over, so that the news is fresh. With the grant may come
  a new layout. A node plans a frame only once it is granted, so all agree on the layout without another message.
- `TileRebalancer` shifts the borders of the present grid. Every tile keeps its node and its neighbours, so a change of 100 nodes'
  shares is planned in 20 to 80 ms (200 to 500 ms for 400), and is priced at 0.3 to 0.8 s of moving. Only if that leaves the nodes
  more than 10% apart is the layout searched again.
- The move is a frame without operators (`TileMoves`), made of the same sends and receives as any other.
- A frame keeps its shares, so frames of long iterations shrink to one iteration while shares keep changing (`ScheduleStream`).
- A plan that is short of memory has no room for two tilings, and [spills tiles on their way](#settling).

## Which speed to believe

We recorded 98 machines for 330 s, and replayed the record against each rule. The figure is how far the slowest node is
behind the mean in the iteration that the rule had to foretell.

| Shares follow | Slowest node |
|---|--:|
| Nothing | 1.65 |
| Each node's mean over the whole run, in hindsight | 1.29 |
| The last 3 iterations | 1.22 |
| The worse of that and the last 0.6 of an iteration, with speeds above the median believed by 30% | 1.22 |
| The same, believed in full (kept, with 0.7) | 1.19 |
| The worst of the last 6 iterations | 1.21 |

No rule of some 260 did better than 1.19. That much is unforeseeable, and it is what is left.

## The order of work matters as much

The first result was poor: 9.95 s an iteration against 10.30 s with fixed shares, on the same quiet machines. The slowest node was
typically busy for only 8.8 s. A trace showed why. In the first third of an iteration the later layers starved, and in the last third
they were the bottleneck. A node always took the oldest micro-batch, so it preferred backward work, the queues between layers
stayed empty, and any node's hesitation stopped all that came after it.

Machines cost too much to try rules on, so we ran the real schedules through a throw-away event simulation with noisy nodes. It
drew the same picture, and gave these seconds an iteration:

| A micro-batch's step is due as in a pipeline that holds | 100 nodes | 400 nodes |
|---|--:|--:|
| Nothing: oldest first | 8.15 | 9.49 |
| A third of the batch | 7.76 | |
| Half of it (kept) | 7.68 | 8.87 |
| Nearly all of it | 7.83 | 8.99 |
| Everything forward first | 8.68 | |

Too much is bad again, because gradients, which fill the gaps, exist only once errors have come back. Spreading the intake
over more or less of the iteration, decoding messages later, and wider pieces each gained 1% or less, or lost. We did not
measure this rule alone on real machines, only [everything together](runs-on-real-machines.md).

## Settling

On 997 nodes of 1.7 GB a job closed three healthy attempts in five minutes, for gains that never came. Size was not the cause, but memory: without a tenth to spare, new shares took a new attempt. Six nodes of 1 GB did the same.
That caution was needless, since the pool spills whatever is not in use. `ShortOfMemoryTest` moves tiles within the least budget that the planner accepts. A plan that would need a window of rows, or waits for saves, where the running one has none, is passed over.

A shift that has not given half of its promise by the next review now raises the gain that is asked of the next by 4 points. Every other review takes a tenth of that distrust away. A node that really slows down still gets through at once.
These are single runs of `weft bench simulate --precision mixed`, on the recorded speeds:

| | Before | With distrust |
|---|---|---|
| `rack`, 80 iterations | 5.67 s, 21 shifts | 5.65 s, 9 shifts |
| `quarter`, 30 iterations | 6.57 s, 18 shifts | 6.58 s, 7 shifts |

We had expected it to cost something. The layout is also searched again only if it is more uneven than the last search left it. By itself that changed nothing on `rack`; it is meant for tiles of a few blocks, where it was not measured.

## Not known

Each change sends the whole layout to every node, so a gateway's bytes for it grow with the square of the cluster. The runs on real machines
sent it as plain JSON, encoded for each node; it is now compressed once, like an assignment. The [simulation of 1,000 nodes](simulation.md) has
no speeds, and so no shifts: its figures for a gateway leave them out.

## Wrong guesses

- That good luck should be distrusted. It was right when shares had to last ten minutes, and cost 3% once they lasted ten seconds.
- That smaller micro-batches at the start and the end would shorten the bubble. A pipeline's bubble follows its largest item,
  wherever that stands, so we did not build it.
- That the first iteration's 27 s on `rack` were sampling. A new kernel had been warmed up without ever going round its
  loop, so each node compiled it again when the first micro-batch arrived, one after another. `WarmUpTest` now looks for that.
- That the cost of links was being learned from each job. The code ran after the attempt had been forgotten, and did nothing.
