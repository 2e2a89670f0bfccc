# The provisional update

## The problem

On 400 nodes of four cores, the [simulator](pipeline-simulator.md) gave the mean node work for only half of an iteration. It waits for the slowest node, and for the last
micro-batch to come back, because the next batch needs this one's gradient. Gradients that are simply one iteration late remove that need, but in a small trial they took 1.9 to over 3 times the steps.

ACCO (Nabli and others, 2024) needs far fewer. Half of each batch runs on a guess at the update that is still under way, made from the same half of the batch before. The other half runs on
the true weights. Each half then depends on the half before the last, and never on the last.

## How to write it

| Option | Verdict |
|---|---|
| Both halves in one iteration | Not built. The language has no slices of rows, and the planner's micro-batches, groups and windows all assume one batch |
| **A half is an iteration, and odd and even ones differ only in a few numbers** | Chosen. It is ordinary SQL, and every iteration still has the same operators |
| Keep the guess as a second table of weights | Our first trial. Importing `weights` from a file would have left the second table at its random start |
| **Keep the change that is still to be applied** | Chosen. It starts at zero like an optimizer's moment, and a file can leave it out |

For plain descent, all that `provisional_update = true` writes is this, which `EXPLAIN (TYPE LOGICAL)` prints as joins:

    w_pending[0]      AS (zeros_like(w[0])),
    w[i:1...]         AS (w[i-1] + w_pending[i-1]),
    w_pending[i:1...] AS (-learning_rate * if(i % 2 = 1, 1, 0.5) * w_gradient[i] - if(i % 2 = 1, 0, 0.5) * w_pending[i-1])

## Using the slack

The planner knows nothing of that option. `ArithmeticProfile` finds that a program has *slack* if no row of a batch depends on state that depends on the batch before it, which holds for
a hand-written program with late gradients too. The program alone made things worse, and three changes turned that round. These are simulated seconds for 8,192 rows on `quarter`, before [two chains](mixed-precision.md):

| | Seconds |
|---|--:|
| The exact update | 9.08 |
| The provisional update, with nothing else changed | 9.92 |
| The driver grants one more iteration | 9.64 |
| The next iteration's micro-batches go before this one's gradients | 9.46 |
| The planner counts on the slack, and so keeps large micro-batches and wide pieces | 8.64 |

**Our wrong guess** was that the planner could spend all of the slack on a longer round trip and fewer messages. It then chose micro-batches of 256 rows, whose memory also left no room to shift tiles, and took 8.98 s. The slack is
needed to absorb changes of speed too, so the planner counts on a third of it. Giving each gradient a due time among the micro-batches gained nothing, and nor did a second further grant, or a slower entry of the batch.

## What it gains

`weft bench simulate --precision mixed --gigaflops 150`, with 16 iterations, or with `--provisional` and 32, and with two chains. The figures are seconds for 8,192 rows.

| Cluster | Exact | Provisional | Times as fast |
|---|--:|--:|--:|
| 25 nodes of one core | 7.65 | 7.32 | 1.05 |
| 25 of four | 2.07 | 2.04 | 1.01 |
| 100 of one | 8.71 | 8.32 | 1.05 |
| 100 of four | 2.51 | 2.22 | 1.13 |
| 400 of one | 10.35 | 9.72 | 1.06 |
| 400 of four, with two seeds | 3.31, 3.23 | 2.64, 2.68 | 1.25, 1.21 |

The simulator leaves out commits, which are twice as large with SGD. On nodes of 4 GB the planned memory rises from 1.05 GB to 1.4 GB, so that tiles can seldom shift: twice in place of 14 times on 400 nodes.
That plan is cautious. On eight local nodes, the fullest held 285 MB where 515 were planned, against 254 and 378 with the exact update.

## What it costs in learning

We trained 11 hidden layers of 384 in mixed precision, for 300 steps of 2,048 rows, with 20 steps of warm-up and a cosine decay to 2%. The rates were tried on another seed, a factor of two apart.
The table has the loss of 12,000 held-out rows for three seeds. A run of 240 exact steps gives the scale, and from it the last column is interpolated.

| Optimizer and rate | Exact, 300 steps | Exact, 240 steps | Provisional, 300 steps | Steps to the same loss |
|---|---|---|---|---|
| SGD, 0.1, the best for both | 0.757, 0.789, 0.795 | 0.986, 0.980, 0.938 | 0.760, 0.861, 0.797 | 1.00, 1.08, 1.00 |
| Adam, 0.002 | 0.2328, 0.2424, 0.2450 | 0.2423, 0.2525, 0.2528 | 0.2336, 0.2425, 0.2458 | 1.02, 1.00, 1.02 |
| Adam, 0.004, the best that we tried | 0.2253, 0.2406, 0.2344 | 0.2319, 0.2593, 0.2426 | 0.2437, 0.2461, 0.2459 | over 1.25, 1.06, over 1.25 |

So it is nearly free with SGD and at moderate rates, but it does not bear Adam's highest rate, and there it loses more than it gains on any cluster. It is therefore an option and not the default,
and its speed is reported apart from that of the exact update. We have not measured its learning at a larger width.

## How we know

- `StandardNetworkTest` compares four steps of each optimizer with a float64 reference that keeps the guess as a second network, and trains the printed program to the same bits.
- `ExecutorTest` runs it on random layouts, with restarts and shifts of tiles, against the interpreter's bits. `OrderOfWorkTest` checks that the iterations overlap.
- The script `minimize.sql` stops a run in the middle of a step, and goes on to the bits of an unbroken run.
