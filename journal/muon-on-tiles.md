# Muon on tiles

## The problem

A night has only a few thousand steps, so each must count. Muon gets more from a step than Adam, but orthogonalising a whole matrix of `full` would cost 15 times the step, and need all its nodes.
`orthogonalize` works on each square tile by itself. Tiles count from the matrix's first element, and the operator's alignment keeps the planner from cutting one, so the bits do not depend on the layout.
Only matrices between two hidden layers get it. [The recipe](recipe.md) has every trial, and the results in Weft.

## The tile and the polynomials

These are averaged held-out losses in PyTorch, for 11 layers of 512 after 150 steps of 2,048 rows, with one seed.

| | Text | Teacher | Waves |
|---|--:|--:|--:|
| Adam at its best rate, with the rest of the recipe | 2.303 | 1.610 | 0.858 |
| Tiles of 32, four polynomials | 2.113 | 1.518 | 0.775 |
| 64 | 2.069 | 1.496 | 0.751 |
| 128 | 2.041 | 1.486 | 0.737 |
| 64, three polynomials | 2.070 | 1.514 | 0.751 |
| 64, two | | 1.505 | 0.766 |

Muon usually repeats one polynomial five times. Ours are each the best for the range that the one before leaves, found by a linear program, and three do about as well as four.

## The kernel

A tile stays in cache, so nothing is packed. X'X needs no transpose, since the left operand is broadcast. Completing the square turns the polynomial into additions to two diagonals, and both symmetric products skip their lower blocks.

| Tile | ns a weight, on one core of a shared Zen 5 | If its products ran at the large kernel's 187 GFLOP/s |
|--:|--:|--:|
| 32 | 4.7 | 3.1 |
| 64 | 5.9 | 5.1 |
| 128 | 9.9 | 9.2 |

On `desk` in 8 bits, an iteration took 0.51 to 0.52 s with tiles of 128, and 0.52 to 0.55 s with Adam. So at first we did not try 8-bit products in it. Cold, it took 4 s over its first matrix, so it is part of the warm-up.

## In 8 bits

Once the layers' products ran on integers, the tiles were 8% of a node's time, and every iteration waits for them. So in a model of 8-bit precision, the tiles of 128 in an update multiply integers too.
Scoring has no update, so stored versions predict what they did. Tiles of 64 stay in floats, since on paper the calls and the rounding would use up their gain.

- **Each column has its own unit.** A first trial had one for the whole tile. But the polynomials rise steeply beyond their ranges, and what rounds to zero beside one large value is never damped. On paper that can overflow.
- **The mean of the diagonal stays out of the products.** In the later steps X'X is near a multiple of the identity, which would take up the digits.
- **Each step first divides by 1.03.** We tried 1,000 tiles of ranks from 1 to 256, with rows and columns of very different sizes. The greatest singular value of any result was 6.9 with no margin, 4.0 with 1.01, and 1.30 with 1.03.
  A tile that ends with an element above 1.5 is computed again in floats. That happened four times with no margin, and never with one.

| ns a weight, on one core of a busy Zen 5 | Floats | 8 bits |
|---|--:|--:|
| VNNI | 8.9 | 5.5 |
| Held to AVX2, with the same bits | 18.1 | 14.3 |

The nine products alone would take 3.4 ns with VNNI. The rest is eight passes over the tile in each step. The direction's cosine with that of floats is 0.99 on tiles of a high rank, and mostly over 0.95 on the others.
A node of `target` has 15 million weights and four cores, so this takes 13 ms off an iteration. We did not measure it in a job, nor with AMX. The warm-up leaves these kernels out, since every node would pay for compiling them. That [costs a cold job of eleven layers 20 s](where-the-time-goes.md#the-runs).

### Does it learn as well?

The interpreter trained seven layers of 256 for 3,000 steps of 1,024 rows, with the default recipe and tiles of 128. The task was the next character of Python's standard library, and all long sums were on the grid. The last three
columns give the rows that a variant took, over those that the first two needed on average for its held-out loss.

| | Seeds | Mean loss at the end | Rows, at step 1,000 | 2,000 | 3,000 |
|---|--:|--:|--:|--:|--:|
| Floats | 6 | 1.5585 | | | |
| Floats, with the grid's step changed by a thousandth | 6 | 1.5619 | | | |
| **8 bits** | 6 | 1.5611 | 1.000 | 1.014 | 1.007 |
| With a margin of 1.01 | 6 | 1.5596 | 0.992 | 1.002 | 0.996 |
| With margins of 1.01, 1.03 and 1 | 6 | 1.5626 | 1.003 | 1.004 | 1.019 |
| The first step in floats, at 8.1 ns for 10.0 | 6 | 1.5627 | 0.995 | 1.012 | 1.019 |

**We nearly kept the last row, for no reason.** Against the first row alone, 8 bits seemed to need 1.02 to 1.03 times the rows, and we blamed the rounding of small singular values. Only then did we run the second row, which
differs from the first by chance alone, and by as much. So this trial cannot tell differences of less than about 2%.

### A second reader

Someone who wrote none of this tried 330 matrices of 1 to 130 rows and columns: constant, of rank one, sparse, zero, subnormal, near the largest float, and not finite. The bits were the same with and without oneDNN, on AVX-512 and held to AVX2.
No element exceeded 1.28, and a result was finite exactly where that of floats was. The least cosine with floats was 0.82. In 150 products whose segments were tiny, huge or NaN, partial sums that went through [the wire's code](integers-on-the-wire.md) had the bits of the whole product.

A model that 45dc9e81 had trained with such tiles, in layers of 300, 257 and 129, gave the same predictions and the same two exports, byte for byte. It trained on to one fingerprint in four layouts.
A job that the upgrade interrupted ended at its last commit.

## Where it loses

- **Small batches.** With 256 rows and layers of 512 it would add over half to a layer's time. It ended at 2.407, 1.728 and 0.709, where Adam had 2.378, 1.631 and 0.755.
  So `'auto'` takes it only from 1,024 rows, where it won on all three. With two layers of 128 it costs little, and won with 256 rows too.
- **A task that is learned at once.** On noisy Gaussian classes it ended at 0.260, and Adam at 0.235.
- **One of two long runs.** After 2,000 steps at a width of 256 it had 0.191 on waves, for Adam's 0.288. But on text its lead was gone after 1,000 steps, and it ended at 1.647, for 1.613. Plain Adam at 0.001 had 0.417 and 1.709.
  A decoupled decay of 0.3 brought it to 1.614, and **0.4 of the inner layers' rate to 1.568**. Half the rate costs deep networks little in short runs, and shallow ones more.
  So Muon's rate is divided by the cube root of the number of inner layers, which leaves 0.46 of it for ten. That rests on one long run.
  Every other figure here and in the recipe's entry predates it, except for the trials that name an inner rate.
