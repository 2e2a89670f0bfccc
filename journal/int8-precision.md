# 8-bit precision: which products, and where values are rounded

## The problem

A core multiplies 8-bit integers three to four times as fast as float32, and integer sums are exact, so equal bits survive. But the planner does not know
what a layer is. Rules over a step's operators must find the products that bear rounding, in any program, and must depend on nothing but the definition.

## Where the rounding lives

| Option | Verdict |
|---|---|
| An operator that rounds | The first plan. Every rewrite, the placement and the recomputation would need a case for it, and it would be a second pass over memory |
| Only the products round, as they pack | Nothing would travel as integers |
| **The last function of an element-wise formula** | Built. A strip holds two whole segments, so it is rounded in the first-level cache, and the planner sees only an alignment |
| Functions in the program's text | `ALTER MODEL` would have to rewrite a user's program, and scoring, which adds in order, would need a text of its own |

So the option makes the rounding, and a printed program ends with a comment that is written from the very step that runs. Editing the comment changes nothing.

## What is left alone

These follow from arithmetic. We did not train with the other choice.

- **The output's error.** With 200 classes it is about -1 at the label and 0.005 elsewhere. A step of 1/32 leaves only the label, so nothing would push the other classes down. The same holds among the rows of a gradient, which we saw only later: see [the dither](dither.md).
- **The features, going forward.** The roundings of hidden units are independent, and average out over the width. That of a feature reaches every unit alike, and one wild column would flatten 255 others.
- **Sparse features,** whose products already cost little, and **products without a batch,** as in an optimizer or a solver.

One rule covers the first two: a value that comes from the batch with no product in between keeps its digits.

**A positive activation rounds to at least 1.** With a step of about 0.03 deviations, rounding to the nearest would close 1.3% of the open gates in each layer.
The backward pass would lose those, or have to keep the sum before `relu` as well.

**Slopes and streams keep bfloat16.** Near 1, a `tanh` has steps of 1/32, so `1 - a * a` would be zero above 0.984. The products therefore get a rounded copy.
With `relu` nothing else reads the value, and there is no copy.

## Scoring

A version's tiles may end inside a segment. A tile therefore scores every segment that begins in it, and reads the rest of its last one from its neighbours.
Scoring adds its segments in order, since it has no round trip to hide, and so does without the grid's error.

An exported model computes in float32. This is ONNX Runtime against `predict`, on about 6,000 rows:

| Model | Mean difference | Largest | Rows of another class |
|---|--:|--:|--:|
| *Text* (below), six layers of 512, in a row's most changed probability | 0.0031 | 0.022 | 1.0% |
| The same at 1,024 | 0.0018 | 0.014 | 1.1% |
| Friedman's regression, two layers of 512, in deviations of the label | 0.009 | 0.049 | |
| The same at 1,024 | 0.009 | 0.050 | |

## Does it learn as well?

*Text* predicts a character of Python's standard library from the eight before it, with 600,000 rows. Weft trained six layers of 1,024 for 300 iterations of 512 rows, with a
decaying rate, from the same weights on the same batches. The middle columns give the steps that 8 bits needed for float32's held-out loss at some iteration, over that iteration.

| Optimizer | Seed | At 100 | At 150 | At 200 | Last loss: float32 | int8 |
|---|--:|--:|--:|--:|--:|--:|
| SGD, 0.1 | 1 | 1.00 | 1.00 | 1.00 | 2.790 | 2.790 |
| | 2 | 0.75 | 1.00 | 1.00 | 2.789 | 2.789 |
| | 3 | 1.14 | 1.00 | 0.99 | 2.771 | 2.769 |
| Adam, 0.0007 | 1 | 1.02 | 1.01 | 1.02 | 1.955 | 1.959 |
| | 2 | 1.01 | 1.00 | 1.01 | 1.956 | 1.956 |
| | 3 | 1.00 | 0.99 | 0.99 | 1.953 | 1.949 |

The target is 1.05, and one of the eighteen figures is over it. These sums are short, so the runs say nothing of the grid. Single runs with Adam, at a width of 512:

| Network | Iterations | Last loss: float32 | int8 |
|---|--:|--:|--:|
| Five layers of `tanh` | 300 | 2.095 | 2.095 |
| Five of `gelu`, residual and normalised | 300 | 1.900 | 1.903 |
| Five of `sigmoid` | 300 | 3.118 | 3.130 |
| Six of `sigmoid` | 1,200 | 2.681 | 2.686 |
| Friedman's regression | 800 | 0.428 | 0.429 |

Deep sigmoids lose the most, probably because their values hardly vary between examples at first.

The default begins at 512 by 512, the narrowest layer that was tried. There an iteration on one core was 1.4 times as fast as float32 that skips zeros with two hidden layers, and 1.7 times with six.

## Where the time goes

This is `desk` cut down to three nodes of one core and five hidden layers, on a Zen 5 EPYC with a load average of 50 to 160 on its 32 cores. **The runs took 9 to 25 s, and are noisy.**

| Steady samples a second | int8 | float32 | float32 that skips zeros | mixed that skips zeros |
|---|--:|--:|--:|--:|
| SGD, in turn | 8,212; 7,118; 9,946 | 3,880; 4,017; 4,340 | | |
| SGD, with micro-batches of 512 | 8,965; 7,684; 8,995 | 3,747; 4,040 | 4,731 | |
| Adam, the same | 8,664 | | 4,523 | 4,432 |
| Widths of 1,900, 2,333, 1,111, 2,700 and 1,530, the same | 5,895 | | 2,676 | 3,595 |
| Batch 512 | 5,240 | | 2,702 | 2,446 |

That is 1.8 to 2.3 times float32, against a target of 2.5. Over these short statements as a whole it was 1.6, 1.7 and 2.3. A node's seconds in an iteration of the last pair:

| | Products | Formulas | Packing | Links | Other threads, such as the JIT's | Waiting |
|---|--:|--:|--:|--:|--:|--:|
| float32 | 0.696 | 0.020 | 0.034 | 0.047 | 0.105 | 0.070 |
| int8 | 0.241 | 0.025 | 0.030 | 0.048 | 0.063 | 0.037 |

The products are 2.9 times as fast, and the passes over memory and the links are not faster at all. The links' threads count in two of these columns.

| Change | Its own gain |
|---|---|
| Plain bytes in place of Rice's code, where links are cheap | Coding and decoding fell from 1.02 to 0.18 ns an element, and the links from 0.062 to 0.041 or 0.047 s. The bytes rose from 61 to 82 MB |
| Micro-batches of 128 rows, not 512 | On a quieter machine, waiting fell from 0.06 or 0.09 s to 0.02 or 0.04, and the products were no slower. At 64 they were 15% slower. The first two rows above do not show the gain |
| Rounding inside the formula | It costs 0.13 ns an element, on top of 0.17 for the bias and `relu`. A pass of its own was not built |

**What is left.** In a job that formula takes 1 ns an element, and not 0.3, probably because the weights have pushed the product's result out of the second-level cache. Applying it inside the product's kernel
might gain 4%. Sums that are added in order still travel as floats, and are 44% of the bytes here. Neither was tried.

## Which models get it unasked

We trained some forty small models in both precisions on generated rows, with one seed each. Other activations, residual blocks, dropout, keys, extreme weights of rows,
1,000 classes, 24 layers and batches from 1 to 1,000 ended within 4% of float32's held-out figure. The worst were these:

| Model | Float32 | 8 bits |
|---|---|---|
| `standardize = false`, one feature near 100: RMSE | 0.0067 | 0.144 |
| The same, classifying: log loss | 0.018 | 0.030 |
| `standardize_label = false`, a label near 100: RMSE | 0.249 | 0.288 |
| Unscaled features near 1.7e9, or labels of 1e7, with a layer of 4,500 | Finite | NaN by iteration 2, at the grid's limit |
| A program with such a layer, whose initial weights have a deviation of 1 | A loss of 28,000 | NaN likewise |
| Labels without noise, fitted to 0.2% of their deviation: RMSE | 0.00066 | 0.00092 |

Three more regressions without noise had an RMSE that was 6%, 20% and 27% higher.

A large mean takes up the seven bits of every activation, and what varies is lost below them. So a model that turns scaling off stays float32 unless it asks.
The last two rows remain: the grid has no bits to spare, and rounding leaves a floor of noise.

## Longer segments for gradients

A gradient could have segments of 1,024 rows, and so scale its sums a quarter as often. **We built that, and took it out again.** These first trials said that it would pay.

| A gradient of 2,816 by 4,608 from packed operands, on a busy Zen 5 | Billions of operations a second |
|---|--:|
| Groups of 512 rows, as today | 585 (528 to 610) |
| Groups of 1,024 | 607 (570 to 626) |
| The same in one segment | 722 (705 to 734) |

Gradients are a third of the products, so a node would gain about 4%, less whatever packing loses when a block no longer fits the cache. The simulator gives `quarter` 1.43 s an iteration with groups of either size.
In [the trial of Muon's tiles](muon-on-tiles.md#does-it-learn-as-well), operands that were rounded in such segments needed 1.00, 0.99 and 0.99 times the rows, over three seeds.

The commit "Try segments of 1,024 rows for the gradients of large batches" makes the length part of the quantization, so one set of kernels serves both. It applies where the left operand is unsigned and the batch is four or more whole segments.
A pipeline, a grid and replicas had the interpreter's bits. This is a gradient of 2,048 by 2,048 over 1,024 rows, from rounded rows and with its sums in memory, on a busy Xeon (model 207, without AMX). The three took turns, 120 times each.

| Median ms of the thread's time | VNNI: packing | Product | Held to AVX2: packing | Product |
|---|--:|--:|--:|--:|
| Groups of 512 rows | 1.96 | 18.86 | 2.60 | 61.08 |
| Groups of 1,024 | 1.99 | 16.92 | 2.65 | 58.97 |
| The same in one segment | 2.01 | 15.63 | 2.81 | 55.42 |

We had feared for the packing, which lost next to nothing. But the planner takes groups of 1,024 already where it has room, so the segments themselves gain 5 to 7% of a gradient, which we put at 2% of a job. No job was timed.
The simulator, which knows the new groups and not the kernel's gain, kept `desk`, `quarter`, `full` and `target` within 0.01 s an iteration.

Even classes learn no worse. Weft trained four layers of 256 on *text* with 1.5 million rows, for 2,000 steps of 4,096, with the default optimizer and a decaying rate. The last curves are so flat that their ratios mean little.

| Seed | Held-out loss, before and after | Rows, at step 500 | 1,000 | 1,500 |
|--:|---|--:|--:|--:|
| 1 | 1.4642, 1.4601 | 0.98 | 0.99 | 0.95 |
| 2 | 1.4651, 1.4619 | 1.00 | 0.98 | 0.93 |
| 3 | 1.4616, 1.4548 | 0.99 | 0.96 | 0.88 |

**It lost for two reasons.** A group can no longer shrink to 256 rows when memory is short, and the choice cannot follow the memory, since bits must not. These are the planner's answers for eleven layers with SGD, in seconds an iteration:

| Width, nodes, and each one's budget | Segments of 256 | Of 1,024 |
|---|---|---|
| 2,048; 8; 60 or 80 MB | 0.84 and 0.73, with spilling | Refused |
| The same with 100 MB | 0.69 | 0.82, with spilling |
| The same with 1,600 MB | 0.63 | 0.63 |
| 6,110; 25; 150 or 190 MB | 7.28 and 3.75, with spilling | Refused |
| The same with 240 MB | 3.50 | 3.95, with spilling |

So some stored models could not have trained on. And on the same day we found that small errors round to zero beside a rare label's large one in the same segment, which biases its predicted rate. Four times as many rows would share that scale.
The trial above has no such label, and could not have shown it.
