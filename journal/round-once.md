# Rounding once: bytes between operations

**The problem.** In 8-bit precision an activation was rounded by its formula and stored as floats. Each packing then read those floats, found the same scales and rounded again, and so did the wire.
Between two products a micro-batch passed through memory three times, and waited there for the backward pass at four bytes a value. `perf` showed how much of a node's time is not the integer unit's.

**The roofline.** On a Zen 5 EPYC with VNNI, oneDNN's own code did about 900 billion operations a second inside a job, which is the unit's limit. It had 45% of a lone node's time with Muon, and 29% in a pipeline of three.
So only the rest can shrink. The machine was shared and busy, and equal runs differed by a fifth. We therefore count each kind of work in hundredths of that code's time in the same run.

## What was built

| Option | Verdict |
|---|---|
| The formula writes floats and also a packed operand | Not built. It saves one reading, and no memory |
| A fused kernel for each activation | Not built. It would not serve dropout, a skip or a hand-written program |
| **A rounded value is held as the bytes of a left operand, and any kernel may widen them** | Built, as `RoundedRows`. Products read them as they are, and messages copy them. Formulas, folds and the gradient's packing widen a strip at a time, and every other reader gets a temporary copy |
| **A formula takes a product's sums tile by tile** | Built, as `Work.Finish`. It holds for any formula that alone reads a product, and also at the end of a chain. Where sums are added in any order by several nodes, or tiles cut a segment, the formula stays a task of its own, and still writes bytes |

`RoundOnce` decides both from the operators alone, so all nodes agree. A node that needs a part of a segment is sent all of it.

**NaN.** A segment with a NaN or a huge value stays as it is, and the gradient's operands and the gates see its other floats. Making all of it NaN would have been simpler, and would have changed bits.
A list of exceptions on the heap would overflow just when a job diverges. So a chunk gets a second block of floats from the pool, at the moment when it first needs one.

## What each change gains

One node, three hidden layers of 2,048, Muon and a batch of 4,096. Each row is one profile of five seconds, and all have the same loss to the last bit.

| Hundredths of oneDNN's code | All | Formulas | Rounding and packing | Scaling | Calls and executor |
|---|--:|--:|--:|--:|--:|
| Before | 207 | 25.8 | 14.0 | 17.4 | 18.0 |
| Bytes, and products that are finished in the cache | 192 | 15.4 | 12.3 | 14.9 | 17.9 |
| And oneDNN scales, which makes the unit itself larger | 193; 199 | 17.8; 17.9 | 14.6; 15.5 | 8.0; 9.1 | 23.0; 26.3 |
| And strips of 2,048 for short formulas, with less inlining | 185 | 14.4 | 11.6 | 9.0 | 19.0 |

The first two changes were not timed apart, nor were the last two. **That oneDNN scales shows no clear gain in a job,** although it does in the kernel alone: three builds that shared one core took 570, 561 and 558 ms an iteration, before, with bytes, and with both.
That run also made bytes look far worse than the profiles do, probably because each turn on the core empties the cache. With three nodes and five layers, one pair of runs gave 515 and 430 ms a node for the bytes alone.

| Processor time of an iteration on one node, in ms, in turn | Before | After | Memory in MB, before and after |
|---|---|---|---|
| Adam | 554; 573; 535 | 491; 521; 536 | 343, 271 |
| Muon at batch 512 | 174; 132; 132 | 116; 128; 134 | 225, 214 |
| A residual network with normalisation | 626; 611; 711 | 564; 590; 612 | 402, 308 |

Scoring holds no bytes, and shares only the kernels. A layer of 1,024 took 3.5, 3.9 and 3.9 µs a row before, and 3.4, 3.3 and 3.6 after, at 256 rows. A single row took 36 µs at best with both. No whole query was timed.

This is `desk` with Muon for 40 s, on a quiet EPYC with AVX2 alone, with two clusters at once. It is far from the 1.25 times that we aim at there.

| Steady samples a second | 533084a8 | With this work | Medians |
|---|---|---|--:|
| The planner's micro-batch | 2,343; 2,541; 2,262 | 1,846; 2,738; 2,503 | 1.07 |
| Micro-batches of 256 | 2,325; 2,311; 2,276 | 2,618; 2,538; 2,381 | 1.10 |

In the bad run, the slowest node held the others up for 0.76 s of an iteration, against 0.3. We do not know why. We had expected larger micro-batches to pay, now that their sums stay in the cache. They did not there, so the planner's bound of 128 stays.

## Scaling the sums

128 rows by 2,048 by 2,048, with weights from memory, in billions of operations a second with VNNI, in two runs.

| | | |
|---|---|---|
| Our kernel after each call | 627; 624 | |
| One call for eight segments of 64 columns, and one pass over their sums | 692; 701 | It serves signed operands too, but needs another layout of the weights. Four calls before one pass gained 5% |
| **oneDNN scales each segment, and adds it** | **707; 715** | The layout stays, and so do the bits of a sum that is continued |
| One call with scales by groups of terms | 740; 739 | Another layout of both operands, and other bits for a sum that is continued |

Errors are signed, and there the library has only reference code. We tried signed bytes, a zero point for all or for each group, its own choice of layout, a bias, and binary post-ops for the rows' scales.
Taking the shift off at the end would be exact only while no addition rounds, which by our estimate holds for barely eight segments. So the backward pass keeps our kernel, and so do AVX2, sums on a grid, and scales above 2^50, whose product could overflow.

## What is left

- In the pipeline of three, after 45 s and before these changes, nodes idled for 15% of the time, and the compilers took 8%, the gateways' other threads 7% and the links' threads 5%. We found no large item in those threads. The executor's loop took 0.9 s to compile, twice, with every kernel's entry inlined, which a directive now forbids.
- The optimizer's formulas move about 70 bytes a weight at 21 GB/s, so they are bound by memory. Running them piece by piece in the cache would save about as much as its further operations cost, by our estimate. Generated kernels for formulas were not tried, since each would have to be compiled on the job's own core.
- A sum that crosses nodes in order still travels as floats, and its gate is widened for the wire.

## A second reader

Someone who did not write it trained five models on the build before, with two nodes, and on this one with four: odd widths in blocks of 100 and 37, a residual network, wide layers and a hand-written program.
The fingerprints were equal, also with one node held to AVX2 and one without oneDNN, and a sixth diverged at the same iteration. Programs with NaNs and huge values kept the interpreter's bits under 16 random budgets, windows and retilings, of which `ShortOfMemoryTest` keeps four.

The test of spares needed a narrower model, which hides no worse plan. By the planner's prices the old model went from 116 to 109 ms on two nodes, and from 115 to 102 with a third at a third of the speed. So that node now gains more than the 5% for which a job changes.
The narrower one takes 93 and 96 ms, and 86 once the third node has 0.58 of the speed, so the test still needs both answers.
