# A simulator for the pipeline, and the ideas that it stopped

## The problem

On 100 machines the mean node is busy for two thirds of an iteration, and waits for whichever node is slowest just then. There were many ideas
for that wait, each days of work, and a trial on real machines costs 8 core-hours and differs by 10% from the next.

## The simulator

`weft bench simulate` runs the real planner, every node's real dataflow with its real order of work, and the real grants and balancing. Only the arithmetic
and the sockets are replaced, by the cost model's prices and a [measured price for a message](mixed-precision.md#what-a-message-costs).

What makes it useful is its record of speeds. We first used one of machines that only multiplied, and it had half of the real noise. `system.iterations` showed why:
from one iteration to the next a machine's arithmetic changes by 4%, but **the price of its links changes by 16%**, and the two go together. The slowest
node of an iteration typically pays 2.4 s for the bytes that cost the luckiest 0.9 s. So the record has both speeds, for 100 machines and 31 iterations.

| Run | Real seconds an iteration | Simulated | |
|---|--:|--:|--:|
| `quarter`, float32, 93ebad7, a peak of 212 a core, on the quiet machines' record | 8.0 | 7.9 | -1% |
| `full`, float32, 2efc9e7, a peak of 155, micro-batches of 64 | 17.0 | 16.3 | -4% |
| `quarter`, mixed, fixed shares | 7.5 | 7.2 | -4% |
| The same with whole tiles as pieces | 7.6 | 7.2 | -5% |
| The same with micro-batches of 256 | 9.3 | 8.5 | -9% |
| `quarter`, mixed, shifting as 93ebad7 does, in a process's first job | 8.0 | 7.0 | **-13%** |
| 25 machines of four cores, mixed | 1.87 to 2.01 | 1.91 | -5 to +2% |
| The same in float32 | 2.33 to 2.42 | 2.48 | +2 to +6% |
| `quarter`, mixed, 38843a5, a peak of 152 a core | 10.4 to 10.8 | 8.8 | **-17%** |
| `full`, mixed, 38843a5, a peak of 156 | 13.3 | 10.4 | **-22%** |

The last two rows are true forecasts, made before the runs, and they miss the aim of 10%. The hosts were busier than those of the record: on `full`, the links took 2.6 s where the simulator
gave 1.9, the slowest node 3.3 against 2.4, and the round trip 1.4 against 0.5. So read its gains as upper bounds for such machines.

The third to the sixth rows are the runs that the record was taken from, so they test the model of the pipeline and not that of the machines. On noisier machines,
an hour later, `quarter` took 8.1 to 8.6 s where the simulator says 6.9. It knows nothing of compilers, commits or a job's start.

## Fitting it to four cores in 8 bits

In 8 bits the simulator gave `target` 1.82 s, where the machines took 2.48. A trace of 100 machines of four Zen 5 cores showed three faults. Its stalls of 15 ms were four times too long. It had no limit on a link's rate, where
bare TCP carried 200 MB/s between quiet machines and 38 to a slow one. And its delay was a constant, where the real one scattered from 1 to over 10 ms. So a *tunnel* now has a rate and a delay that follow its machine's speed in its links.
Those constants come from the trace and from bare TCP, and were not tuned to the results below. The records `four-cores` and `busy-hosts` are from `system.iterations` of two runs of 45dc9e81.

| Seconds an iteration, with Muon and the average | Real | Simulated | |
|---|--:|--:|--:|
| `quarter` on 100 nodes, steady; seeds 1 to 3 | 1.70 | 1.70, 1.72, 1.68 | 0% |
| Its quickest iteration, which was the traced one | 1.42 | 1.41, 1.45, 1.44 | +1% |
| `target`, from which nothing was taken | 2.48 | 2.42 | -2% |
| `target` on [busy hosts](where-the-time-goes.md) | 5.9 | 5.37 | -9% |
| Its quickest iteration | 3.4 | 3.84 | +13% |
| `quarter` and `target` with `--network lan` | Not run | 0.83, 0.89 | |

    weft bench simulate target --cores-per-node 4 --precision int8 --optimizer muon --average-iterations 1000 --iterations 20

Busy hosts add `--speeds busy-hosts --gigaflops 85 --byte-nanos 18 --message-micros 800`, which scales the prices to that run's mean node.
The totals agree better than the parts. On `quarter` the slowest node costs 0.55 s and the round trip 0.34, where the machines had 0.42 and 0.48. The real run also saved versions, which the simulator does not.

A first record counted the nodes of the thin first layer as lastingly 1.9 times slower than the rest. They only multiply in float32. The records leave those places out.

### Following the critical path

We first meant to gather all traces and match their messages. That is three million events for each iteration of `target`, from clocks that agree only within tens of milliseconds, while a hop takes two.
So each operation inherits six sums from whatever it waited for last, and adds its own wait and work. The sums cross links in the header, at 48 bytes a message. The wire gets what they leave of the node's own elapsed time, so no clocks are compared.
The simulator uses the same `CriticalPath`. On `quarter` it has 0.09 s of work, 1.05 behind other work, 0.3 waiting to be sent and 0.3 on the wire.

Shifts were booked as round trip, which hid their price. No node can time one by itself, since most of the wait falls on the nodes after it. So `shifts` is what an iteration with a move adds to the median round trip. It is 0.26 s of every iteration of `target`, and 1.3 s on busy hosts.

## What it said

`quarter` in mixed precision unless stated, in seconds an iteration. Differences under 0.1 s are noise. The trials are in 612d5f5.

| Idea | Without | With | Verdict |
|---|--:|--:|---|
| Move work within an iteration, once: as a fluid, at the price of the weights and gradients that must travel | 7.00 | 6.96 | Not built |
| The same, three times | 7.00 | 6.87 | |
| The same, three times, if moving were free | 7.00 | 6.57 | |
| A late node passes on no messages for others, if all knew which nodes have slow links | 6.95 | 6.74 | Not built |
| The same, going by who has had no idle time | 6.95 | 6.87 | |
| Micro-batches that taper from 256 rows to 32 at both ends of the batch | 6.96 | 7.23 to 7.60 | Built, and removed |
| From 128 to 32, on `full` | 11.6 | 12.4 | |
| From 128 to 32, on 400 nodes of four cores | 4.04 | 4.23 | |
| Four fifths of the batch in flight, let in faster | 6.95 | 7.01 | No change |
| Pieces of 2,048 columns | 6.95 | 6.87 | The planner tries them |
| Forecast a node midway between its recent and its usual speed | 6.95, with 36 shifts | 6.93, with 23 | Kept |

### Why moving work within an iteration gains so little

A replay of recorded speeds had promised that four changes an iteration would bring the slowest node from 1.21 to 1.08 times the mean. The simulator agrees: the wait for the slowest node
falls from 1.37 s to 0.5 s. But two things take the gain away, and a replay of speeds sees neither.

- **The round trip comes out from behind the slowest node.** That node has put off its gradient, and does it while the last rows go back and the first come forward. Relieve
  it, and all nodes wait for that round trip instead: 0.15 s becomes 0.6 to 0.75 s.
- **The slow node pays for the move, with its slow links.** A strip's weights go out and its gradient is handed on, in float32. That is 0.3 s of the remaining 0.43.

The trial flatters the idea, too: work is a fluid, any node of a layer can take any other's, planning is free, and the speeds are known 0.7 s after they hold. So 2% is a bound, for a design that would give each
part of the batch its own schedule.
We tried it again once [the round trip was shorter](round-trip.md), with the same trial carried over to 19aa53d, on `full` in mixed precision at 150 GFLOP/s. The verdict stands.

| Seconds an iteration (slowest node, round trip) | No moves | Three moves | Three moves, if they were free |
|---|--:|--:|--:|
| Nodes of one core | 10.35 (2.44, 0.50) | 10.22 (1.04, 1.67) | 9.70 (0.84, 1.42) |
| Nodes of four cores | 3.31 (0.77, 0.59) | 3.33 (0.38, 0.97) | 3.16 (0.31, 0.89) |

### Why tapering loses

We argued that small micro-batches at both ends would shorten the round trip, while large ones in the middle saved messages. The round trip did fall. But the iteration is set by its busiest node,
and each small micro-batch costs that node a full set of messages and a full pass over its weights. [An earlier guess](shifting-tiles.md#wrong-guesses) had the right verdict for another reason.

### How far ahead a speed can be known

No rule foretold the next iteration better than 1.22 times the mean: not the last iteration, nor any mean of earlier ones, nor one that trusts bad news more than good. Following each change in full only moved
more tiles, and on real machines the first job with shifting was slower than one without (8.0 against 7.5 s). With the forecast midway, and a full search only beyond 20% of unevenness,
shifting won again: 8.6 and 8.1 s against 9.1, in turn on the same machines.

## Reading ahead in several streams

A product of 128 rows runs at 220 GFLOP/s from the second-level cache, and at 185 from memory. The kernel can read the next panel ahead in a slow trickle, but a trickle stalls at each
new page. Four trickles in step overlap those stalls. On machines of four cores, all of them multiplying, in GFLOP/s:

| | Quiet machine: 64 rows | 128 | 256 | Machine with busy memory: 64 rows | 128 | 256 |
|---|--:|--:|--:|--:|--:|--:|
| As before: one stream, from 192 rows up | 142 | 164 | 169 | 87 | 117 | 105 |
| Four streams, at any height | 154 | 172 | 172 | 54 | 85 | 135 |
| Eight streams, at any height | 155 | 173 | 171 | 65 | 111 | 140 |

On the quiet machine, and on our own, four streams won everywhere, and we nearly shipped that. The slowest machine sets the pace, though, and there they lose badly at low blocks. So blocks under 192 rows still do not read
ahead on these processors, and taller ones, which are mostly gradients, now use four streams. At first we shipped the four streams for every processor, without having an Intel one or one without AVX-512 to try. On the first such machine, `desk` was slower than before in two
pairs of three, so the other processors went back to one stream. The streams may well be innocent: in five more pairs, with no other cluster on the machine, the four streams were as fast as the old code.
