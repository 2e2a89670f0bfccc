# Dither: small rows beside large ones

**The problem.** In 8 bits, a deep network [gave a rare label up to twice its rate](bugs/eight-bits-predict-a-rare-label-too-high.md). A weight's gradient is a sum over the batch, so 256 rows share one scale.
A rare row's error takes up its 127 steps, and a common row's 0.005 is then a third to two thirds of a step. Many round to zero, always, and what pushes the probability down is lost.
Skewed labels and uneven weights of rows make the same pattern. The trials of [8-bit precision](int8-precision.md) had even labels and few layers, and missed it.

| Option | Verdict |
|---|---|
| Float32 for such labels | The first mend: "Keep a network with a rare label in float32 unless it asks for 8 bits". It halved the speed, and missed stored models, regressions and users' programs. Taken back |
| Rare rows in segments of their own | Not built. It knows only of classes |
| Moving each row's scale from the errors to the activations | Not built. The activations have seven bits, and would then be swallowed instead |
| A dither by row and column | Not built. Every packing would need its place in the whole matrix, for independent noise that is small anyway |
| **A dither by the row's place in its segment** | Built, as `Quantization.dither`. Segments never move, so it needs no state and no layout changes a bit |

A segment's 256 dithers are evenly spaced between -1/2 and 1/2 of a step. Rows land at random, so a value is right on average to 1/512 of a step, and a whole segment to half a step, of at least 64 in its largest value.
The noise is at most 8 steps a segment. Zeros and whole steps do not move, and errors have been rounded by rows already, so among rows of like size most are not touched.

Both operands are dithered, since a program that multiplies by transposed weights has its errors on the left. With one sequence for both, two halves would round up together and give twice their product. So the strides differ.
Scoring and exports are as they were. Stored models get the dither when they train on, since [bits are promised within a release](equal-bits-within-a-release.md).

## A rare label

The label has 0.55%, and batches have 4,096 rows. Only the rounding differs between the first two rows of a seed, which confirms the cause. This is predicted over actual on 8,000 new rows, and the last expected loss.

| Eleven layers of 256, 3 million rows | Seed | Step 100 | 200 | 300 | 400 | 500 | 600 | Loss |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| To the nearest | 1 | 1.22 | 1.20 | 1.14 | 1.13 | 1.13 | 1.76 | 0.0333 |
| Dithered | | 1.02 | 1.01 | 0.98 | 0.97 | 0.99 | 0.94 | 0.0325 |
| Float32 | | 1.02 | 0.98 | 0.97 | 0.97 | 0.97 | 0.98 | 0.0325 |
| To the nearest | 2 | 1.16 | 1.17 | 1.35 | 1.13 | 1.21 | 1.40 | 0.0323 |
| Dithered | | 0.98 | 1.00 | 1.03 | 0.92 | 0.95 | 0.92 | 0.0321 |
| Float32 | | 1.01 | 0.98 | 0.97 | 0.99 | 0.98 | 0.97 | 0.0323 |
| To the nearest | 3 | 1.17 | 1.22 | 1.22 | 1.14 | 0.91 | 1.08 | 0.0320 |
| Dithered | | 1.02 | 0.95 | 0.93 | 0.95 | 0.99 | 0.95 | 0.0323 |
| Float32 | | 0.97 | 0.98 | 0.98 | 0.96 | 0.96 | 0.95 | 0.0324 |

The means are 1.21, 0.97 and 0.98. Dithered readings scatter about twice as far as float32's. The biased runs often had a slightly lower loss than either, until they ran away. We do not know why.

| Eleven layers, 20 million rows, one seed | Step 200 | 300 | 400 | 431 | 500 | Last loss |
|---|--:|--:|--:|--:|--:|--:|
| 1,024 wide, to the nearest | 1.04 | 1.35 | 1.88 | | 2.18 | 0.0344 |
| Dithered | 0.95 | 1.02 | 0.97 | | 0.99 | 0.0321 |
| Float32 | 0.97 | 0.95 | 0.95 | | | 0.0321 |
| 2,048 wide, as in `desk`, to the nearest | 1.01 | 1.30 | 1.82 | 1.88 | | 0.0334 |
| Dithered | 0.97 | 0.93 | 0.85 | 0.86 | 0.90 | 0.0322 |

**The last row is 10 to 15% too low,** although its loss kept falling. Scoring those weights in float32 gave 0.88. So we ran a control on bcc05fe3, on an AMD EPYC Zen 5: the same network on 20 million rows of five numbers, with a label of 0.55%. A constant's loss is 0.0319.

| Eleven layers of 2,048 | Seed | Step 200 | 300 | 400 | 500 | Last loss |
|---|--:|--:|--:|--:|--:|--:|
| Float32 | 1 | 0.91 | 0.92 | 0.93 | 0.95 | 0.0297 |
| Float32 | 2 | 0.90 | 0.92 | 0.91 | 0.93 | 0.0298 |
| Float32 | 3 | 0.93 | 0.91 | 0.93 | 0.92 | 0.0297 |
| Dithered | 1 | 0.94 | 0.89 | 0.92 | 0.91 | 0.0297 |
| Dithered | 2 | 0.93 | 0.92 | 0.92 | 0.91 | 0.0298 |
| Dithered | 3 | 0.91 | 0.89 | 0.89 | 0.92 | 0.0296 |

The means are 0.92 in float32 and 0.91 in 8 bits, and the losses are level. **So the 8 bits explain about one point of nine, which is within the seeds' scatter, and float32 is too low as well.** Three of the twelve 8-bit readings miss by over a tenth, and one of float32's.
The cause is in the recipe, presumably [the average of noisy logits](drawing-by-class.md#few-rare-rows-in-a-batch). With 22 rare rows in a batch the model is not calibrated, which would cost it a second forward pass. That is not mended.

## What it costs

`weft bench learning --width 256 --layers 4 --batch 1024 --iterations 1000` has even classes. These are the rows that the dither needed for the loss of the old rounding.

| Seed | Step 250 | 500 | 750 | 950 | Last loss: old, new |
|--:|--:|--:|--:|--:|---|
| 1 | 1.00 | 1.00 | 1.02 | 1.01 | 0.2967, 0.2966 |
| 2 | 0.99 | 1.01 | 1.00 | 0.99 | 0.3018, 0.3025 |
| 3 | 1.01 | 1.00 | 1.01 | 1.00 | 0.2900, 0.2899 |

The one loop that rounds columns has an addition and a minimum more, also for weights, whose dither is 0. This is a thread's time on a busy Emerald Rapids, in turn.

| | Old | New |
|---|---|---|
| Packing 512 by 2,048 on the right, ns an element | 0.316; 0.304; 0.304 | 0.342; 0.336; 0.339 |
| On the left | 0.391; 0.377; 0.379 | 0.426; 0.415; 0.380 |
| Their gradient, with its packing, ms | 11.2; 10.0; 10.0 | 10.7; 10.1; 10.2 |
| The three jobs above, s. Old and new ran at the same time | 18.8; 16.1; 15.2 | 19.1; 17.2; 15.9 |

## The other roundings on the way back

Errors are rounded, sent and multiplied by the weights with a scale for each row, so no row can swallow another. The gradients' sums are float32, and the wire's codes lose nothing.

**But [the grid](integers-on-the-wire.md#the-grid) had a fixed finest step,** 2^-38 for errors. They shrink with the batch and the width, and in `full` a common row's segments could fall below it.
This is the backward product alone, with random operands of the sizes that `full` starts with. Each cell has the share of the true sum that is kept, and the relative error.

| A row's error at the output | 0.005 | 0.0005 | 0.0001 | 0.00005 | 0.00001 | 0.000002 |
|---|---|---|---|---|---|---|
| 2^-38 | 1.00, 0.03 | 1.00, 0.26 | 0.31, 0.97 | 0, 1 | 0, 1 | 0, 1 |
| **2^-44** | 1.00, 0.03 | 1.00, 0.03 | 1.00, 0.03 | 1.00, 0.05 | 1.01, 0.21 | 0.61, 0.91 |

So the step now halves with each doubling of the batch beyond 128 rows. The grid spans 53 bits, so its limit falls as far. A mean loss has the same room at every batch size as it had at 128, and a summed one has less.
**At `full`'s width, rows whose error is under about 3 in a million are still lost.**

## A second tester

**No bit depended on the layout.** Eight models had ragged batches from 257 to 1,100, `tanh` with dropout, residual blocks with heavy rows, embeddings, a series, dense features, transposed weights, and a layer of 4,400.
Each had one fingerprint on six geometries of a cluster that mixed VNNI, AVX2 and Java's kernel, and the two that we tried kept it through a kill. Eleven versions of the last release predicted and exported the same bytes.

**Other uneven errors learn as in float32.** These networks have eight layers, of 256 unless stated, no bins, 1.5 million rows, and batches of 2,048. Each cell is for step 400, by seed: predicted over true, and the root mean square error on 4,000 new rows.

| | To the nearest | Dithered | Float32 |
|---|---|---|---|
| A regression whose label is 0 in 99.6% of the rows | 0.88, 0.32; 1.07, 0.32; 1.35, 0.50 | 1.01, 0.25; 1.03, 0.24; 1.02, 0.27 | 1.06, 0.26; 1.04, 0.24; 1.06, 0.28 |
| A class of 0.4% whose rows weigh 250 | 0.98, 0.048 | 0.98, 0.051 | 0.98, 0.052 |
| A regression with heavy-tailed weights | 0.97, 0.084 | 0.95, 0.082 | 0.96, 0.085 |
| A class of 0.4%, never thinned, with one layer of 4,200 between two of 128 | Not run | 0.95, 0.29; 1.18, 0.31 | 1.06, 0.23; 1.02, 0.23 |

So the skewed regression had been hit, and is cured. Weights had not, presumably since a heavy row is fed as several lighter ones. In the last row, whose error is relative to the rate, 8 bits were a third worse in both seeds.

**The lower limit breaks some programs that worked.** One sums its squared errors over 4,096 rows, has labels from 150 to 450, and a layer of 4,200. The last release trained it for 40 steps, and it now diverges at the first. Labels a fifth as large still train.
The standard network diverged too, with unscaled labels of one to three million. Both must ask for `'int8'`. The job fails and says so, and the changelog has the step.
We considered the finer step only for a loss that visibly divides by the batch size. But one that divides by its total weight would then lose small errors silently, which is worse than failing.
