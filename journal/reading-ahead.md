# Reading ahead in 8-bit products

**The problem.** On 100 real machines, products ran at 415 billion operations a core-second, where oneDNN alone reaches 675, and [the gains in the kernels](round-once.md) did not show.
A node there multiplies 64 or 128 rows by a tile of about 4,078 by 4,078, whose sums go on a grid. So its weights come from memory, and the library does not scale its sums. We had tuned for neither.

Figures are from one core of a shared Xeon (Emerald Rapids, VNNI), in processor time, with the variants in turn, as medians of 15 to 25 rounds. `weft bench kernels tile` times the same shapes. **No Zen 5 was at hand.**

## The roofline

The library does 684 billion operations a second in the cache, so a segment of 128 x 256 x 256 takes 24.5 µs. One core reads its 64 kB of weights from memory in 7.1 µs, or in 5.3 from four places in turn.
So memory would be no limit, if it were read while the unit works. It is not: the library reads a panel during its first six rows, and nothing during the rest.

| µs a segment, before | All | The unit | Waiting for weights | Our scaling | Steps, and the result's memory |
|---|--:|--:|--:|--:|--:|
| 64 rows on a grid | 22.4 | 12.7 | 5.3 | 2.1 | 2.3 |
| 128 rows on a grid | 38.3 | 24.5 | 5.0 | 4.2 | 4.6 |
| 128 rows of a gradient, in a group of 512 | 38 | 24.5 | | 4.2 | 9 |

The last column is what remains. A group of 512 has only a first and a last segment, and the library took neither, since the gradient's rows have room between them.

## What each change gains

No bit changes. These are billions of operations a second.

| Each by itself | Before | After |
|---|--:|--:|
| **The scaling kernel reads the next weights, in four streams:** signed errors in order, 64 and 128 rows | 401, 474 | 438, 515 |
| The same on a grid | 375, 446 | 387 to 403, 470 |
| **The room of partial sums is read first, four rows in turn,** 64 and 128 rows | 369, 428 | 377, 443 |
| **The gradient's tile is read first in that way,** in groups of 512 and 1,024 | 410, 469 | 437, 487 |
| The library adds to the gradient where it lies | 442, 506 | 438, 510 |
| **Both of the last two** | 444, 497 | 489, 536 |

That is 70 to 79% of the unit at 128 rows, from 64 to 73%. Only Intel's processors read the weights ahead. On a Zen 5 [one stream lost 12%](integer-kernels.md#scaling-the-sums), and
[four lost in float32 when memory was busy](pipeline-simulator.md#reading-ahead-in-several-streams). `-Dweft.read-ahead=true` tries it there.

Each stride of a gradient needs its own code and proof. A process keeps the first eight, which fit the library's allowance. Later ones get our kernel, and so only the fourth row's gain.

## What failed

| Option | Outcome |
|---|---|
| Reading the weights just before the call | 411 to 429, for 442. The library hides a part of the wait by itself |
| One stream in the scaling kernel | 418 for 413, where four gave 453 |
| Eight streams | 459, where four gave 474 |
| One kernel, which reads its own scales again when there is nothing to read ahead | It cost gradients 7%, so there are two |
| Panels of 32 or 16 columns, so that more rows share the first reading | 30.4 and 32.6 µs, for 29.5 |
| Rows' scales as binary post-ops, which would serve signed operands and grids | The library has fast code for them if the product has three dimensions. But each takes 12 µs a segment |
| Copying the gradient's tile in and out, for the library | 458 for 442 |
| Rows in the outer loop of a gradient | 458 for 442 in groups of 512, nothing in those of 1,024, and nothing beside the changes that we kept |
| The last segment writes partial sums where they belong | 1% |
| Groups of 2,048 rows | 538, for 536 with 1,024 |

**Wrong guesses.** Our first trial of reading ahead changed nothing, since the JIT drops even an opaque read whose value is not used. We also expected the calls' overhead to be fixed. Only 0.8 µs of a call are, so longer calls would gain 3% at most.

## In whole jobs

**No gain is shown in a job.** On the crowded Xeon, `desk`'s products took 0.316 s an iteration before and 0.314 after, in one run each, with nodes displaced for a third of their time. Three runs of each had one fingerprint.

The only quiet machine was an EPYC with AVX2 alone, where neither the weights are read ahead nor the library adds. So this table mostly shows earlier work. Six jobs of 36 s ran at once on cores of their own, with 45dc9e81 and this build in turn, three times each.
We cut each off after 102 s, which was too soon: a dash is a run that had not yet printed its figure.

| | Seconds of arithmetic, 45dc9e81 | Now | Steady samples a second, 45dc9e81 | Now |
|---|---|---|---|---|
| `desk` with Muon | -; -; 1.35 | 1.33; 1.30; 1.21 | -; -; - | 2,046; 1,477; 2,292 |
| On four nodes: uneven widths | -; -; 2.74 | 2.40; 2.31; 2.40 | -; -; - | 1,316; 992; 1,223 |
| Adam | -; -; 2.32 | -; 1.94; 2.22 | -; -; 1,241 | -; 1,197; 1,260 |
| Batch 512 | -; -; 0.54 | 0.56; 0.50; 0.50 | -; -; 670 | 632; 743; 723 |
| SGD | -; 2.26; 2.19 | -; 1.84; 1.94 | -; -; 1,431 | -; 1,709; 1,587 |
| A grid with tiles of 4,078 | -; -; 4.29 | 4.04; 3.40; 3.84 | -; -; 707 | -; 1,033; 812 |

That is about 1.0 to 1.2 times, against a target of 1.25 there, and too few runs to show that none got slower. PyTorch's DDP was cut off too. Its last iterations took 4.6 to 5.1 s on four cores, or 810 to 890 samples a second, so SGD is about 1.9 times that.
The kernels' benchmark swung between 120 and 170 there, with or without reading ahead, and could not tell them apart.

## A second reader

Someone who wrote none of this ran 1,500 random products whose operands and results ended, or began, at unreadable memory. They had prime and ragged shapes, NaN, infinities, subnormal sums, segments that the library must leave to our kernel, and more than eight strides.
All had the bits of cb0399dc, and none wrote between rows. The first 600 also had them without the library, with AVX2 alone and with AVX2's VNNI. Of another 200, those that began from zero were compared with the plain definition.

No test held the bound of reading ahead: it could be 16 kB too far. `IntegerProductsTest` now notices that, where reading ahead is on. Its first draft did not, since a ragged last segment keeps the reads well away from the end.
The trial's one crash was its own. The library reads up to seven rows too many, so only `RoundedRows`, which has room for that, may be multiplied from any row. `Products` says so, but does not check it.

## What is left

- **A micro-batch's weights cost as much as 25 of its rows, and the planner counts 9.** A node that has two micro-batches waiting could multiply both by each strip, which is worth up to a sixth at 64 rows. That delays the first, and was not built.
- Segments of 1,024 would change bits. With the library adding the gradient, they could save 1.7 µs of a segment's 31.
- Plain 16 bits on cheap links, and one pass over the optimizer's state, were not tried.
