# Slowness that lasts, and the layout after a fault

## The problem

On [`estate`](estate.md), 100 machines of one core beside 300 analysts, the planner expected 5.8 s an iteration and got 8 to 18. These are means over **real** rows of `system.iterations`, without each attempt's first iteration.

| Attempt | Nodes | Seconds | Arithmetic | Links, queries and saves | The busiest node | Billions of operations on a node, at most |
|---|--:|--:|--:|--:|--:|--:|
| After a rack had come back, iterations 6 to 12 | 96 | 11.6 | 3.5 | 2.3 | 11.2 | 886 |
| After a node had been sick, 14 to 19 | 100 | 12.2 | 3.3 | 2.2 | 11.4 | 1,369 |

So the mean node took what was planned, and **the busiest took twice that**. The round trip hardly counts. There were three causes, and a fourth that is not the layout's: five of ten attempts were closed for disks that only looked sick.

1. **The grids never lined up again.** A rack was away, so the job ran on 90 nodes in ragged grids. When the rack came back, the planner chose 96 in lined-up grids, but the running job took only their number. So it was ragged, dealt no turns, and left four nodes idle.
2. **Spares kept their idle readings,** while the others' speeds fell under queries and saves. In the next attempt, three of them had the three largest shares, at 1.7 to 1.9 times the mean.
3. **Speeds lasted, and the job did not follow them.** A node's time in three iterations correlated with its time in the next four by 0.82, and with that three minutes later by 0.65. But hindsight had only six iterations, wanted 15%, and took speeds within 30% for equal.

On [100 machines of four cores](where-the-time-goes.md#a-hundred-machines-after-the-turns-and-the-grids), one stayed slow while four spares stood idle.

## What was built

- A job that grows to the planner's lined-up grids takes those grids. A ragged job gives way to them in a new attempt, even on fewer nodes.
- When the speeds at work are learned, the spares' readings change by the same factor as the median.
- Hindsight looks back one minute, two, four and so on, up to ten. Ragged grids take the shares of a span's mean times, if those of each half would have gained 3% in the other, and that would have paid for the move three times.
- In lined-up grids, a spare joins the attempt with the slow node's tile, if that would have gained 15% at the spare's last known speed. The slow node keeps an empty place. After ten minutes it can relieve another, and in the next attempt it is a spare.

## What each gains

These are **simulated** seconds an iteration, one run each. The record `analysts` is from `estate`, and runs with `--gigaflops 92 --byte-nanos 17 --message-micros 770` for 48 iterations. Four cores run for 160, and `--slow-nodes` gives the slow node's speed in arithmetic and links.

| Change | Case | Without | With |
|---|---|--:|--:|
| Ragged grids follow lasting speeds | `analysts`, seed 1 | 7.67 | 7.08 |
| A spare relieves, for 15% | Four cores, one node at 0.85/0.33 | 1.58 | 1.58 |
| The same | One node at 0.9/0.45, seed 3 | 1.40 | 1.40 |
| The same | `analysts`, seed 3 | 7.57 | 7.63 |

**So the spares gained nothing in these runs.** None was known to be fast enough, and the slowest node took a thin layer as before. They help only where a node is far slower still, or a spare is as good as the rest.
Without a slow node that seed takes 1.33 s, so the loss to one is not cured. The next thing to try is measuring a spare's links before it is chosen.

The first two mends were not timed, since the simulator has no faults. Lined-up grids gave [1.19 times](turns-and-grids.md#the-result) on four cores. On one core it depends on the noise: 4.21 and 4.32 against ragged grids' 4.40 and 4.53 on quiet machines,
but **7.50 and 7.59 against 7.03 and 7.09 beside analysts**, where ragged grids now follow lasting speeds and turns cannot make up for queries. The planner does not know that, and chose lined-up grids in two seeds of three.

We also replayed the real rows, with work as a fluid. Shares fitted to one attempt took the busiest node in the others from 11.5 s to 9.8, and from 11.2 to 10.0. Leaving out the four slowest gave only 11.1 and 10.8. Believing 0.8 of each difference was as good as any other share.
Most of the busiest node's excess remains: it is queries and saves that fall on another node each time.

On nine **real** processes, with the planner made to choose lined-up grids, a node was stopped half of the time. A spare took its tile at iteration 89. Versions were committed and checked beside the empty place, and the job then survived a kill. Version 500 had the fingerprint of an undisturbed run.

## What lost

| Idea | Case | Without | With |
|---|---|--:|--:|
| A thin layer for the slow node, for a gain of 3% | Four cores; with a node at 0.85/0.33 | 1.35; 1.58 | 1.38; 1.58 |
| Any spare, for 3% | `analysts`, seed 3 | 7.57 | 8.37 |
| A spare at its known speed, for 3% | Four cores; 0.85/0.33; 0.9/0.45 | 1.35; 1.58; 1.40 | 1.36; 1.46; 1.52 |
| Any spare that is 15% faster than the slow node | 0.85/0.33 | 1.58 | 1.62 |
| Shifting lined-up borders for 5% | `analysts`, seeds 2 and 3 | 7.50, 7.59 | 8.01, 7.46 |

The third is the commit "Move tiles for small gains that have lasted, and let spares take slow nodes' tiles". The fourth is "Relieve by a spare whenever a usual node would gain 15%". The others differ from these by a constant or a condition.
**The spares are the machines that were slowest at the start,** so they often had to be relieved in their turn. And a slow node in a thin layer still holds up every micro-batch: the round trip rose from 0.17 s to 0.33.

## The order of work, and a late tail

The critical path spends 0.94 s of 1.33 behind other work, but the busiest node of each iteration is busy for 1.23. So no order of work can gain more than the other 0.10 s, and we tried none.

A late tail hides just that round trip. [A sketch in the simulator](patches/simulate-a-late-tail.patch) lets a share of each iteration's rows run without waiting for the update. With `-Durgent=true` those go before the older iteration's gradients.

| Late rows | `quarter`, 24 iterations | Going before gradients | `target`, going before gradients, 10 iterations |
|---|--:|--:|--:|
| None | 1.33 | | 1.63 |
| A quarter | 1.25 | 1.22 (1.09 times) | 1.52 (1.07) |
| Half | 1.22 | 1.21 (1.10) | 1.45 (1.12) |

On `analysts` a late quarter gave 8.48 against 8.59. At a width of 256, a late quarter had needed 1.02 times the rows, and half 1.03 to 1.09. That leaves 1.05 to 1.07 for a quarter, and 1.01 to 1.09 for half. **Neither gains a tenth in time to equal loss, so it is not built.**
Learning at a greater width is still unmeasured: no GPU could be had.

It would need three things: a slice of the batch's rows in the language, whose gradient is state for the next iteration; a second buffer for that gradient, which is 4 bytes a weight; and the order of work that the provisional update has already.

## A second reader

Someone who wrote none of this made the balancer relieve a random node every few seconds, on ten **real** processes with Adam and a check every 20 versions. Two jobs had up to two empty places, which later got tiles again.
In one the leader was killed. In the other a node with an empty place was paused, one that was getting a tile again was killed, and so was one that had just been relieved. Both had the fingerprint of a quiet run of the unchanged build.
In one process, twelve random networks kept the interpreter's bits with three empty places, two joins, checks, and a start in such a layout. A model with keyed tables gets no spares, and so no empty place.

Two doubts come from reading, and cost only time:

- A node with an empty place must still report each iteration, so its pause holds the job up and its death ends the attempt.
- Nothing holds a job in lined-up grids. Its spares get a look every five minutes, and it takes them in if the planner then prefers ragged grids. On 100 machines the planner did so in six draws of six when speeds varied by 25%, and in none at 10%.
  With all nodes seated there is no further look until a fault. If ragged grids leave a node over, the job could go to and fro.

## Wrong guesses

- That the job had lost its lined-up grids to the sick node. It had not had them since its first attempt.
- That a slow node sheds only a sixth of its bytes. That counted what it *sent*. Without turns it sends all its sums and no results, and it is what it receives that falls. Both together fall by over a third, which is all that turns can move.
- That any idle node is better than a slow one.
- That a record can be replayed from any moment. A save slows all machines at once, and out of step it gave each iteration some node's worst: 8.6 s, against 7.7 with each column divided by its mean.
- That a move shows in the next review's reports. It is granted two iterations ahead, and a first draft made each move twice.
