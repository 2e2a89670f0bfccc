# Deriving the backward pass

## The problem

A residual network with normalisation took 52 long lines, most of them gradients written by hand, and nothing checked them. A wrong
gradient still trains, only worse. Deriving them had three conditions: the standard network must keep its bits and its plan, the planner and the
executor must learn nothing new, and the result must still be printable as joins and aggregations.

## Where to differentiate

Only the chosen option was built, so the others have no numbers.

1. **On the definitions, before unrolling.** The output would be as short as a hand-written program, with ranges. But the readers of `h[i][l]` are
   found by inverting index arithmetic, through unions and definitions that differ by layer. Every construct of the syntax would need a rule.
2. **On the operators.** There are few of them, but equal operators are merged. Two tables with equal values would share one gradient, and
   `stop_gradient(x)` would be `x`. A fused formula has also forgotten that it was `pow` or `dropout`.
3. **On a graph between the two.** Chosen. Unrolling builds `MatrixNode`s, one for each operation in the text, which are never merged, and lowers
   them to operators as it did before. `DerivativeRules` has a line or two for each operation. Unions, tied weights and sparse inputs need no rule, since
   by then they are sums and products. A gradient is more nodes, so it can be differentiated again.

`MINIMIZE` is not part of that. `Minimization` writes the optimizer as text that reads `GRADIENT`, so it is as visible as any other definition.

## Keeping the hand-written bits

Textbook rules give the same numbers only up to rounding. Four choices make them exact, and make the operators the same too: the planner's
golden plans did not change by a character.

- **The gradient of a mean stays the fraction 1 / n.** Multiplying by a rounded 1 / n differs from dividing by n unless n is a power of two.
- **`cross_entropy` has its own rule,** `(p - y) / n`, and so have softmax and the normalisations.
- **Slopes are read from results** for `relu`, `tanh` and `sigmoid`, and `dropout(relu(z))` has one rule. The next product keeps the result anyway.
- **Gradients are made on demand,** in the order of the definitions that ask for them, because the planner breaks ties by the order of operators.

These rules are now part of the arithmetic of stored models. `StandardNetworkTest` keeps the first release's text, and compares every bit.

On four local nodes we also trained both texts in turn, four times each: 11 hidden layers of 768, batches of 1,000, 60 iterations. All eight runs had one fingerprint, 8,460 operators and
16.3 MB of measured traffic an iteration. The median step took 64, 70, 49 and 56 ms by hand, and 77, 50, 56 and 48 ms derived, at a load near 70.

## Short forward passes

Removing the backward pass left each product at two lines of join. So a definition may also be an expression over whole tables. It needed no second
binder: a table is bound as one block without a position, to which every function of blocks already applies. Functions that need a whole row cannot
be functions of blocks, so they had to take tables in any case.

Slicing could have been a product with a matrix of zeros and ones, with no change to the planner. That costs as much as a layer, and turns one
infinity into a row of NaNs. Instead there is one new operator, `Operator.Columns`, a shifted copy. Slicing and padding are each other's gradient, and
`concat` is a sum of paddings. It is the only step that does not print as a join.

## What residual blocks cost

This section has our first two rounds of work, and [the next](#making-the-stream-cheaper) has the present figures. These are the planner's estimates, not measurements: `rack`'s 11 hidden layers on 25 one-core workers, with SGD and batches of 8,192. Speed is a share of the plain
network's, which moves 4.9 GB an iteration. A machine of 4 GB has a budget of 1.5 GB.

| | Our first attempt, at 1.6 GB | The second, at 1.5 GB | At 3 GB | GB moved, first and second |
|---|--:|--:|--:|--:|
| Plain, with clipping | 100% | 100% | 100% | 5.1, 4.9 |
| Plain, with `layer` normalisation of every layer | 57% | 87% | 89% | 12.2, 4.6 |
| Blocks of two, no normalisation | 83% | 88% | 88% | 7.7, 7.1 |
| Blocks of two, `rms` | 70% | 78% | 85% | 9.8, 7.0 |
| Blocks of two, `layer` | 65% | 74% | 85% | 10.4, 7.3 |
| Blocks of one, `layer` | 51% | 71% | 75% | 14.6, 7.9 |

The target for the default, blocks of two with `layer`, was 85%, so by this estimate it is missed on `rack`'s own machines. The cost model also changed a little between the first
column and the others. In mixed precision the share is 73% at 1.5 GB, since the stream stays in float32
while everything else shrinks.

**Our wrong guess** was that normalising across nodes would cost its row sums. Those are one number a row. It cost two other things:

1. Element-wise work ran where its latest input was made. So the dense normalised rows went to meet the error, and two more matrices went back for the gains' gradients.
   Now it runs where the least has to travel, which sends the half-empty error to the rows, once.
2. The stream crosses the network once in each direction for each block, dense, and always between the few nodes where a block's sums end. The planner evened out loads by
   changing nodes' shares, and that did not help here, probably because new shares rearrange the tiles and the load stays with the place. Now a plan that is still uneven has its borders shifted,
   as a running job's are. On 400 nodes the busiest node's bytes fell from 1.55 times the mean to 1.42 (1.46 on 1,000 nodes), and the speed rose from 72% to 79%. In mixed precision it is 1.74 times (1.82).

Neither changed a golden plan. The stream is also why a block has two layers by default. Spreading it over all nodes of a block would add two transfers and remove the hot
spot. We have not tried that.

Planning takes longer too. In new JVMs on a machine with a load near 70, three runs each, 30 iterations took the following seconds. The first release's plain network takes about 1.5 s
on an idle machine, so the residual one may miss the target of 2 s on 1,000 nodes. Since these runs, a large plan's borders are shifted once instead of up to three times. `./weft bench plan` measures all but the first row.

| | 400 nodes | 1,000 nodes |
|---|--:|--:|
| Plain, by hand, in the first release | 3.5, 2.8, 2.8 | 3.4, 3.7, 2.9 |
| Plain, derived | 3.3, 3.0, 3.7 | 4.8, 4.5, 2.8 |
| Residual | 3.9, 3.6, 3.5 | 7.1, 5.4, 4.8 |
| Residual, mixed | 4.0, 3.3, 4.1 | 4.4, 4.7, 4.8 |

## Making the stream cheaper

In mixed precision the nodes that carry the stream moved 1.74 times the mean node's bytes. And on `rack` they did not fit in memory without a row window, which forbids shifting any
border, so they set the pace. Three changes helped.

- Mixed precision now also rounds a wide value that passes products by to be added to their result, and a wide one that is gated. Those are the stream and the errors that return to it. The plain network's bits did not change.
- Sums of rows, such as the gradients of gains and biases, used to be put off like any gradient. They take no time, but up to three matrices of the whole batch waited for them. Now they are made at once.
- The plan kept room for the whole batch of a stream that has been received. It waits for two layers only, and now counts as backlog. On eight local nodes, none held more than 77% of its planned memory.

| Mixed precision | Before | After |
|---|--:|--:|
| The busiest node's bytes over the mean's, on 400 and 1,000 nodes | 1.74, 1.82 | 1.41, 1.40 |
| Bytes over the plain network's, on 25 and 400 nodes, with one chain in both | 1.68, 1.18 | 1.45, 1.11 |
| Simulated seconds an iteration on `rack`, three seeds, where the plain network took 7.78, 8.05 and 7.83 | 10.06, 10.14, 10.06 | 9.21, 9.48, 9.60 |

On 100 nodes the busiest still moves 1.55 times the mean. This is what each part costs on `rack`, by `weft bench simulate rack --precision mixed --gigaflops 150` with three seeds:

| Network | Seconds an iteration | Share of the plain one's speed |
|---|--:|--:|
| Plain | 7.65, 7.67, 7.63 | 100% |
| Plain, with clipping | 8.12, 8.31, 8.33 | 93% |
| Plain, with `layer` normalisation of every layer | 8.45, 8.51, 8.98 | 88% |
| Blocks of two, no normalisation | 8.52, 8.56, 8.82 | 89% |
| Blocks of two, `rms` | 8.73, 8.93, 9.35 | 85% |
| Blocks of two, `layer` | 8.98, 9.15, 9.38 | 83% |

The target for the last row is 85%. For the code before these changes the simulator said 78%, where one pair of [real runs](runs-on-real-machines.md) gave 85% and 87%.

**We were wrong about clipping,** which the planner prices at under 2%, since only one number travels. But no weight can change until every node has finished its gradient, so the slowest node no longer
does that behind the next iteration's first rows. On 100 nodes it costs about 3%. Normalisation costs more than its bytes too, since each sum along a row is another few hops of the round trip.

Planning 30 iterations in a new JVM took 1.6 to 2.1 s for 400 nodes and 2.0 to 2.3 s for 1,000, in either precision, on a machine with a load near 36. The plain network took 1.5 to 1.7 s and 1.6 to 2.2 s there. A third of that is loading the parser.
Pricing the sizes of micro-batch in parallel gained nothing in a new JVM, and was removed.

## What they gain

11 hidden layers of 256 on `generate_examples(rows => 400000, inputs => 64)`, with AdamW at a rate of 0.002, 20 iterations of warm-up and batches of 512, on four local nodes.
The loss of 4,096 held-out rows was checked every 25 iterations, for seeds 1, 2 and 3. At rates of 0.001 and 0.003 the plain network was no sooner. The machine's load was
near 60, so the times are rough; they are iterations times the median step.

| | Iterations to a loss of 0.30 | Seconds | A step, in ms | The best loss in 600 iterations |
|---|--:|--:|--:|--:|
| Plain | 400, 325, 425 | 7.3, 5.4, 6.9 | 18, 17, 16 | 0.282, 0.272, 0.278 |
| Residual | 75, 100, 125 | 1.7, 2.1, 3.0 | 23, 22, 24 | 0.241, 0.239, 0.248 |
| Residual, `clip_norm = 1` | 75, 100, 125 | 1.6, 2.3, 3.3 | 22, 23, 26 | 0.240, 0.238, 0.249 |
| Residual, `rms` | 75, 100, 125 | 1.1, 2.2, 3.0 | 14, 22, 24 | 0.242, 0.238, 0.248 |

So at this small size the slower step pays for itself about three times over. We have not measured that at `rack`'s size.

A second trial had 11 hidden layers of 384 in mixed precision, batches of 2,048, and a rate that decays over the whole run. These are held-out losses for three seeds:

| | Adam, at 0.004 | SGD, at 0.1 |
|---|---|---|
| Plain, 300 steps | 0.225, 0.241, 0.234 | 0.76, 0.79, 0.80 |
| Residual, 100 steps | 0.224, 0.236, 0.238 | 1.32, 1.33, 1.36 |
| Residual, 300 steps | 0.207, 0.219, 0.220 | 0.47, 0.49, 0.50 |
| The same in float32 | 0.207, 0.218, 0.220 | |

With Adam the residual network again needs a third of the steps, which at `rack`'s price for a step would be 40% of the time. Rounding its stream costs nothing that we can see.

## How we know

- `GradientTest` writes random forward passes with every operator and function, a quarter of them with a gradient inside the loss. It evaluates their operators in float64, and
  compares each element of each gradient with central differences, to 2e-6. The suite runs 300, and 100 more that look up vectors by sparse inputs; we ran 1,500 of the first kind.
- The same programs, and every variant of the standard network, are printed as joins and must train to the same bits, the random ones in both precisions. `PlainQueriesTest` has Trino itself run the printed steps.
- `PyTorchTest` compares 14 combinations of options with 20 steps of PyTorch 1.13 in float64, to 1e-5.
- `FuzzTest` prints every damaged program that is accepted. It found that a gradient need not read its own table, so that the printed program lost that table from its state.
- Once, by hand, a residual network with embeddings, dropout, sample weights, clipping, a schedule and mixed precision trained for three epochs on two nodes, and again on four of which one
  was killed. The fingerprints were equal.
- One random program failed, at `l2_normalize` of a row of exact zeros, where the slope is 1e12 and differences mean nothing. The generator now keeps away from that point.
