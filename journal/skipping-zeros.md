# Leaving out zeros

## The problem

Products are half of an iteration, and the dense kernel already runs at the processor's peak. But the left operand of every product in a ReLU network is
half zeros: the activations on the way forward and in the gradient, and the gated errors on the way back. In a model of the benchmark's network in numpy, every layer had 49 to 54%
of zeros, from the first step to the 200th. Dropout adds more. A plain kernel that left them out had been tried, and ran at 0.9 to 1.05 times the dense one's speed.

**Our benchmark gives no credit for skipped zeros.** So `weft bench` switches skipping off for the main job unless it is given `--skip-zeros`, and then reports no share of peak. No target is judged
with it. We built it anyway, because a user's night is measured in samples.

## Why the plain kernel gained nothing

The dense kernel loads a vector of the right operand once for six rows. Rows have their zeros in different places, so a kernel that skips them loads a vector for each multiplication, and
the second-level cache delivers only one vector a cycle or less. The right operand must therefore sit in the first-level cache: 64 terms of 128 columns, which is 32 kB. The sums then go to and from
the second-level cache every 64 terms, and that is the new overhead.

## Options

All figures are GFLOP/s on one core, counting the skipped multiplications, with half of the left operand zero and the weights coming from memory. The variants ran in turn in one JVM, and are in ac54aeb8.
*Forward* is rows x 3,072 x 1,024 with rounding, and *gradient* is 256 x 512 x 1,024, added to sums in memory.

| On an EPYC with AVX-512, one of four machines | Forward, 64 rows | 128 | 256 | Gradient |
|---|--:|--:|--:|--:|
| Dense | 171 | 179 | 193 | 192 |
| One row by eight vectors | 155 | 229 | 223 | 202 |
| The same without reading ahead | 160 | 194 | 203 | 179 |
| The same, touching the next row's sums first | 151 | 220 | 208 | 197 |
| One row by sixteen vectors, 32 terms at a time | 173 | 217 | 216 | 210 |
| Two rows of like density, skipping the zeros that they share, which were 37% of all terms | 121 | 196 | 227 | 217 |
| **One row by eight vectors, with all the sums fetched in a burst first** | 149 | 223 | 245 | 245 |

| One row by eight vectors, over dense | Forward, 64 rows | 128 | 256 | Gradient |
|---|--:|--:|--:|--:|
| The four EPYC machines, with the burst | 0.87 to 1.07 | 1.25 to 1.38 | 1.22 to 1.30 | 1.28 to 1.36 |
| Two more, held to AVX2, without the burst | 1.26 to 1.36 | 1.18 to 1.19 | 1.06 to 1.13 | 1.01 to 1.06 |
| A Xeon with AVX-512, without the burst, which cost it 3% in another trial | 1.29 | 1.21 | 1.18 | 1.14 |
| The Xeon, with no zeros at all | | 0.77 | | 0.75 |
| The Xeon, with 84% of zeros | | 2.1 | | 2.3 |

So each block of rows counts its zeros, which costs 0.3% of a product of 1,024 columns on paper, and takes this kernel if at most 55% of its terms remain.
We have no processor with AVX-512 and a first-level cache of only 32 kB. There we expect no gain at half zeros: on the Xeon, a version in C with runs of twice the size only matched the dense kernel.

## The same bits

Adding zero times a finite number changes a sum only if that sum is -0. Operands below 2^-50 count as zero, so no product underflows, and a float32 sum that starts at +0 is never -0. Rounding
in mixed precision could make one out of a sum below 2^-133, so such a sum now becomes +0 in every kernel. Zero times infinity is NaN, so a right operand is checked once when it is packed, and is left to the dense
kernel if it is not finite. The interpreter never skips, so every test that compares the executor with it also checks this.

## Wrong guesses

- **That it would give 1.6 times.** We counted two loads a cycle from the first-level cache. A version in C reached 1.25 times on the Xeon, so the limit is not Java's.
- **That pairs of rows would win.** In deep layers two rows share 34 to 44% of zeros, where chance would give 25%, and a pair needs half the loads. But what limits a tile is the traffic of its sums and its mispredicted last
  branch, and a pair has as much of those for less skipped work. It also depends on that correlation, which the first layer lacks.
- **That a loop over a mask's bits would compile well.** Testing a long for zero left five instructions and a safepoint in each round, and the kernel was only 1.05 times the dense one. A count that the JIT knows to be at most 64 removed both.

The warm-up's test also found an older fault: packing had never been warmed up with a zero among a row's last odd values, so a ReLU network of uneven widths had it compiled again in its first iteration.
