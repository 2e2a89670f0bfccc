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

## Short forward passes

Removing the backward pass left each product at two lines of join. So a definition may also be an expression over whole tables. It needed no second
binder: a table is bound as one block without a position, to which every function of blocks already applies. Functions that need a whole row cannot
be functions of blocks, so they had to take tables in any case.

Slicing could have been a product with a matrix of zeros and ones, with no change to the planner. That costs as much as a layer, and turns one
infinity into a row of NaNs. Instead there is one new operator, `Operator.Columns`, a shifted copy. Slicing and padding are each other's gradient, and
`concat` is a sum of paddings. It is the only step that does not print as a join.

## What residual blocks cost

The planner's estimates for 11 hidden layers, SGD and batches of 8,192, on one-core workers with a budget of 1.6 GB. They are not measurements.

| `rack`, 25 nodes | GB an iteration | Seconds | With the first placement |
|---|--:|--:|---|
| Plain | 5.1 | 7.09 | The same |
| Plain, with clipping | 5.1 | 7.10 | The same |
| Plain, with `layer` normalisation of every layer | 4.8 | 8.06 | 12.2 GB, 12.4 s |
| Blocks of two, no normalisation | 7.7 | 8.51 | The same |
| Blocks of two, `rms` | 7.7 | 9.04 | 9.8 GB, 10.1 s |
| Blocks of two, `layer` | 6.3 | 10.00 | 10.4 GB, 10.8 s |
| Blocks of one, `layer` | 8.3 | 11.06 | 14.6 GB, 14.0 s |

**Our wrong guess** was that normalising across nodes would cost its row sums. Those are one number a row. The cost was placement: element-wise work ran where its
latest input was made, so the dense normalised rows went to meet the error, and two more matrices went back for the gains' gradients. Now it runs where the least has to
travel, which sends the half-empty error to the rows, once. No plan of a plain network changed.

What remains is the stream. It crosses the network once in each direction for each block, dense, and always between the few nodes where a block's sums end. That is why a block
has two layers by default. On 400 nodes the residual network moves 1.14 times the plain one's bytes, but its busiest node moves 1.55 times the mean (1.66 on 1,000 nodes), against 1.07.
Those nodes also keep the normalised rows, so at 1.6 GB memory stops the planner from evening them out. With 3 GB, `rack` is estimated at 80% of the plain network's speed, and with 1.6 GB at 70%.
Spreading the stream over all nodes of a block would add two transfers and remove the hot spot. We have not tried it.

Clipping adds no traffic to speak of, and under 1% of time by the estimate: the squares are summed where the gradients lie, and one number travels.

## How we know

- `GradientTest` writes random forward passes with every operator and function, a quarter of them with a gradient inside the loss. It evaluates their operators in float64, and
  compares each element of each gradient with central differences, to 2e-6. The suite runs 300; we ran 1,500.
- The same programs, and every variant of the standard network, are printed as joins and must train to the same bits. `PlainQueriesTest` has Trino itself run the printed steps.
- `PyTorchTest` compares 14 combinations of options with 20 steps of PyTorch 1.13 in float64, to 1e-5.
- `FuzzTest` prints every damaged program that is accepted. It found that a gradient need not read its own table, so that the printed program lost that table from its state.
- One random program failed, at `l2_normalize` of a row of exact zeros, where the slope is 1e12 and differences mean nothing. The generator now keeps away from that point.
