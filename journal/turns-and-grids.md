# Turns and grids

## The problem

On 100 machines of four cores an iteration of `quarter` took 1.70 s, in which the mean node was busy for 0.8. On 400 it took 2.48 s, and on [busy hosts](where-the-time-goes.md) 5.9.
We meant only to deal the owners' turns by speed. But the trace also showed what evening out the shares had made of the layout.

- Nodes had from 246 to 1,029 billion operations, around a mean of 740. One node in ten served two layers.
- No two strips had the same borders, so a node took in seven messages for each micro-batch, where three or four would do.
- The nodes with the thin first layer sent 1.5 times the mean's bytes. Those with the last were in the layer that has least time.
- Turns can be dealt only among nodes that agree on their rows. In a ragged grid that is whole strips, and each has some slow node.

Every figure below is **simulated** unless it says otherwise, in seconds an iteration, with [the fitted simulator](pipeline-simulator.md#fitting-it-to-four-cores-in-8-bits).
Runs have 12 to 70 iterations. A seed draws the machines, and moves a result by up to a tenth, so compare only within a row.

## What was built

**Grids that line up.** Each node has one tile, and a layer's columns are cut where the next layer's rows are. For equal widths the grids are square: 3 by 3 on 100 nodes, and 6 by 6 on 400. The thin layers get nodes to themselves.
That uses 96 and 372 nodes. The slowest are left over or get the thin layers, and the fastest get the last layers. The planner prices this beside its usual layout, and only where links are dear.

**Turns in every grant.** From each node's last reports the driver knows its price for an operation and for a byte. It gives each the weight at which it would be as busy as the median node. The weights go out with the grant, and hold two
iterations after what they rest on. Each node derives a new schedule from them, and no slot moves. A node without turns sheds over a third of its bytes.

**Hindsight.** A move of tiles, or leaving a node out, is first replayed on the iterations since the last move. It must have shortened the busiest node's time in both halves of at least 16 s: by 15% for a move, and by 30% for leaving a node out or for borders that no longer line up.
A node that passes that test changes places with one that has a thin layer. [Spares, and longer spans,](lasting-slowness.md) came later.

**Racks.** The nodes of a pipeline stand in the order of their racks. No simulation or run has measured that.

## The result

Both columns have the prices of 45dc9e81, so they leave out all gains within a node.

| Case | Before | After | Times as fast |
|---|--:|--:|--:|
| `quarter`, seeds 1 to 3 | 1.70, 1.72, 1.68 | 1.43, 1.40, 1.46 | 1.19 |
| `target` | 2.42 | 1.63 | 1.48 |
| `target` on busy hosts | 5.37 | 3.80 | 1.41 |
| `quarter` on nodes of one core, seeds 1 to 3 | 4.49, 4.69, 4.48 | 4.48, 4.50, 4.37 | 1.02 |
| `quarter` on 10 Gbit/s | 0.83 | 0.83 | 1.00 |

**That misses the aims,** which are 1.02 s for `quarter`, 1.24 for `target`, and 0.63 on 10 Gbit/s. Of `quarter`'s 1.43 s, the mean node is busy for 0.79, the slowest node adds 0.45, and the round trip 0.2.
A node that has shed all its turns must still multiply, take in its operands and send its sums. On equal machines 1.18 s remain, since the last layer has the batch for only what twenty passes of 21 ms leave.

## What each change gains

| Change | Case | Without | With |
|---|---|--:|--:|
| Grids of 3 by 3 with thin layers apart, by themselves | `quarter`, equal machines | 1.34 | 1.22 |
| The same, which never shift, against ragged ones that do | `quarter`, seed 1 | 1.70 | 1.67 |
| Turns dealt in those grids | The same | 1.67 | 1.46 |
| The whole batch in flight, and not half | The same, with 0.8 | 1.46 | 1.41 |
| Owners send all copies, and not four | `target` | 1.71 | 1.63 |
| No new borders for slowness that wanders | `quarter`, busy hosts | 3.75 | 3.24 |

## What lost

| Idea | Case | Without | With |
|---|---|--:|--:|
| Dealing turns in ragged grids | `quarter`, seed 2 | 1.73 | 1.71 |
| The same | 25 nodes of four cores; of one | 1.30; 3.87 | 1.29; 3.88 |
| Grids of 2 by 5, which use all nodes and carry the thin layers too | `quarter` | 1.46 | 1.79 |
| 2 by 5 and 5 by 2 in turn, whose borders all line up | `quarter` | 1.46 | 2.10 |
| The four spares make the last layer 3 by 4 | `quarter`; equal machines | 1.46; 1.22 | 1.54; 1.21 |
| The thin layers' nodes send all copies themselves | `quarter`, seed 2 | 1.31 | 1.32 |
| Exchanging places for a gain of 6% in hindsight | `quarter`; busy hosts | 1.48; 3.03 | 1.54; 3.09 |
| Grids that line up on 10 Gbit/s | `quarter`, seeds 1 and 2 | 0.83, 0.82 | 0.87, 0.80 |
| Micro-batches of 128 rows; of 32 | Equal machines | 1.22 | 1.36; 1.19 |
| The batch enters over a tenth of an iteration; gradients in smaller groups | `quarter`, seed 2 | 1.32 | 1.32; 1.31 |
| A longer memory of prices; a higher aim | `quarter` | 1.46 | 1.45; 1.45 |

All but one of these only change a constant or the sides of the grids. [The thin layers' copies](patches/thin-layers-send-all-copies.patch) are kept as a sketch against c217bbb0.

An exchange moves 200 MB through the slow node's own links, and cost up to 2.4 s. Even a seating that knew the next 30 s gained only 4 to 7%, so little is left to pay for that.

Two ideas were not built. On the simulated critical path, all arithmetic and coding of micro-batches is 0.06 s, and products already use all cores, so sharing the rest could save 0.03 s at most.
The loss takes 35 ms from the last wide product to the first error. Its chain through three thin nodes is two short hops of that, and one hop would change the bits of a float32 sum.

## Threads of links

On busy hosts the links' threads ran for 18 s and waited 58 s for a core. Since 6.12, Linux lets a thread ask for a short slice, and then runs it as soon as it wakes.
In a **real** trial on three Zen 5 cores, three threads computed and handed messages of 160 kB to eight loopback links. These are milliseconds from the hand-over to the last byte, in two runs.

| Slice | Mean | Slowest 1% |
|---|--:|--:|
| The usual 2.8 ms | 0.19, 0.20 | 3.24, 3.46 |
| 0.7 ms | 0.17, 0.16 | 1.72, 2.23 |
| 0.3 ms | 0.15, 0.13 | 1.34, 1.35 |
| **0.1 ms** | 0.10, 0.09 | 0.61, 0.28 |

A lower priority for the compute threads would do the same, but would give their time to queries. The simulator lets links take a core at once, so it shows no gain from this.

Only nodes of several cores with dear links ask for it. On three **real** nodes of one core, on a very busy Zen 5 machine, it seemed to cost 4% at batch 512. These are milliseconds an iteration in two rounds, run in turn.
The first row also lacks other changes of that day, and equal runs differ by up to 40%, so they rule out only a large loss.

| | Four layers of 2,048, batch 512 | Batch 4,096 | Two layers of 64 |
|---|--:|--:|--:|
| Before the critical path and all of this | 97, 82 | 585, 417 | 2.4, 3.5 |
| d9db89e2, which always asks | 94, 90 | 484, 365 | 1.9, 2.7 |
| The same without asking, as such nodes now run | 90, 86 | 462, 525 | 3.1, 3.3 |

## The same bits

`AnyOrderSumsTest` and `ExecutorTest` deal turns at random, beside shifts and joins. Eleven **real** processes, with the planner made to choose grids that line up and to deal, reached the same fingerprint
at version 80 as when one of them was killed and the rest went on in ragged tiles.

## A second reader

Someone who wrote none of this read the way of a deal from the driver to the schedules, and found no race in it. A deal is queued before the grant that allows its iteration, and a node plans no frame before that grant.

- `DealtTurnsTest` has the real driver send random turns to the real agents, while nodes join and die and messages come late, twice or never. It held on 60 seeds, and catches nodes that drop one deal in twenty. Its executors are stand-ins.
  A first draft ran twenty ordinary schedules of faults, in which no node joined and no deal came twice, so it now has a script of its own.
- Real executors kept the interpreter's bits through an exchange of places, a join and a loss in grids that line up, with random turns, checks beside them, Muon and the provisional update. That was ten seeds, of which two stay in `AnyOrderSumsTest`.
- 400 random networks were planned for dear links. The 26 whose grids lined up could all be dealt, exchanged, shifted, enlarged and made smaller.
- The reading did find an older fault: [a second newcomer could cut other frames](bugs/second-newcomer-cut-other-frames.md).

Hindsight wants a slow iteration in the older half of at least six. So a node that suddenly makes each iteration last a minute stays for about four of them, unless its probes show it to be sick. That was not tried.

## Wrong guesses

- That dealing turns would give 1.26 times by itself. The sketch that said so had grids that line up, and the planner's did not.
- That idle nodes are a loss. On 400 nodes, 28 idle ones and 12 half idle ones beat every layout that used them all.
- That lined-up grids would be the gain and turns an extra. On uneven machines neither gains more than 2% without the other.
