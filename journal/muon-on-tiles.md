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

On `desk` in 8 bits, an iteration took 0.51 to 0.52 s with tiles of 128, and 0.52 to 0.55 s with Adam. So we did not try 8-bit products in it. Cold, it took 4 s over its first matrix, so it is part of the warm-up.

## Where it loses

- **Small batches.** With 256 rows and layers of 512 it would add over half to a layer's time. It ended at 2.407, 1.728 and 0.709, where Adam had 2.378, 1.631 and 0.755.
  So `'auto'` takes it only from 1,024 rows, where it won on all three. With two layers of 128 it costs little, and won with 256 rows too.
- **A task that is learned at once.** On noisy Gaussian classes it ended at 0.260, and Adam at 0.235.
- **One of two long runs.** After 2,000 steps at a width of 256 it had 0.191 on waves, for Adam's 0.288. But on text its lead was gone after 1,000 steps, and it ended at 1.647, for 1.613. Plain Adam at 0.001 had 0.417 and 1.709.
  A decoupled decay of 0.3 brought it to 1.614, and **0.4 of the inner layers' rate to 1.568**. Half the rate costs deep networks little in short runs, and shallow ones more.
  So Muon's rate is divided by the cube root of the number of inner layers, which leaves 0.46 of it for ten. That rests on one long run.
  Every other figure here and in the recipe's entry predates it, except for the trials that name an inner rate.
