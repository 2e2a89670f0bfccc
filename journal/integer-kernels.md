# Kernels for 8-bit products

**The problem.** Processors with VNNI multiply bytes four times as fast as floats, and Java cannot reach those instructions. oneDNN can. We wanted
its speed with bits that depend on neither the library nor the processor. Unless said otherwise, figures are billions of operations a second on one core
of a busy, shared Zen 5 EPYC, so only those of one table or one sentence can be compared.

**The roofline.** A segment of 256 terms is 32 cycles for 16 sums with VNNI. The library alone, in cache, does 850 at 128 x 256 x 256, and 225 when held to AVX2,
where 32 products take three instructions. Our float32 kernel does 187 and 94. Whole products, with weights from memory, reach 516 to 651 and 161 to 185.
A small ragged one reaches 452 and 159. Scaling the sums is a sixth of the time with VNNI and a tenth with AVX2, and the library's own overhead is 8% with VNNI.

## What the library is asked for

| One segment, 128 x 256 x 256, in cache | VNNI | AVX2 |
|---|--:|--:|
| A product of plain lines, which packs in each call | 800 | 202 |
| A product with panels of 64 columns | **849** | Reference code only |
| A convolution with a window of one | 826; reference code at 32 rows with our panels | **222**, with panels of 8 |

We took the two in bold. Java writes the panels itself, so their sizes need no library, and the fallback reads the same bytes. The order of terms within a
segment is free, so a word takes terms 16 apart, and quantizing needs no shuffle. The fallback widens the bytes for the float32 kernel, and does 172 against its 186.

We had guessed that a primitive takes some kilobytes. It takes half a megabyte, and 96 shapes took 48 MB. So edges get three heights in place of six, which leaves 51 shapes.
The library's file adds 35 MB of shared, reclaimable pages.

**A damaged library.** We had trusted the loader to refuse one. A file cut to 40 MB killed the node with SIGBUS inside the loader, before any proof could run.
So both files' checksums are compared first.

**Sums on a grid** are added in floats while the operands' norms prove that exact, and a row moves to doubles only when they do not. That costs 2 to 5% against a plain chain.

## Scaling the sums

| Each by itself | 128 x 4096 x 4096 | A gradient, 2048 x 256 x 2048 |
|---|--:|--:|
| Row by row | 628 | 559 |
| The same, in loops that the JIT cannot count (not committed) | 642 | 451 |
| **A generated kernel, by strips, with the scales in registers** | 651 | 569 |

The next trials are in the commit "Try reading ahead, other heights and rows first in 8-bit products". We expected a tenth from reading ahead.

| Each by itself | 128 x 4096 x 4096 | A gradient, 3840 x 512 x 3840 |
|---|--:|--:|
| **As it is** | 563 | 501 |
| Touching the next weights while scaling | 498 | 517 |
| Tiles of 64 rows, and of 256 | 486, 548 | 469, 498 |
| Rows in the outer loop | 533 | 524 |
| No scaling at all, as a bound | 638 | 725 |

Leaving out all traffic of the running sums gained 3 to 12%. Adding two segments in one pass would gain half of that, so we did not build it.

**Packing** takes 0.12 to 0.13 ns an element from the cache, and 0.3 to 0.4 from memory. Finding all of a row's scales first took a cached left operand from 0.167 to 0.134,
and transposed weights from 0.37 to 0.42; the former are packed far more often. Touching whole rows beforehand gained nothing.
On `desk` with three nodes, products are 0.63 s of an iteration, packing 0.07 and element-wise work 0.07, so we left the last alone.

## On a processor with AVX2 only

Four builds ran `desk` side by side for 35 s on an EPYC with 32 virtual cores, and changed places four times.

| | Steady samples a second | Seconds of arithmetic |
|---|---|---|
| ad0d0f4c, float32 | 1,169; 1,277; 1,193; 1,253 | 2.42; 2.36; 2.38; 2.34 |
| Float32 | 903; 1,168; 1,211; 1,021 | 2.45; 2.42; 2.40; 2.42 |
| The same, with no safepoints in counted loops | 1,039; 1,182; 1,229; 1,088 | 2.47; 2.40; 2.38; 2.37 |
| 8 bits | 1,476; 1,886; 1,915; 1,866 | 1.40; 1.34; 1.35; 1.37 |

So 8 bits give 1.58 to 1.83 times float32. We had blamed safepoints for float32's loss since ad0d0f4c. They cost about 1% of the arithmetic, and 1 to 13% of the rate in these noisy runs, and they stay, since without them one function can freeze a node.
Most of the loss is in the links and the slowest node, and its cause is not known.

The library's allowance first came out of the training budget. `TrainingPromisesTest` then showed a model that 19a2af73 trains being refused, in float32 too. It now comes out of scoring's cache.
