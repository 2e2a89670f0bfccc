# Matrix kernels

**The problem.** Goodput is proportional to the speed of the product, and every kernel must give the same bits everywhere. So they are
Java, on the Vector API, with one chain of fused multiply-adds for each element. `weft bench kernels` times them.

All figures are for one core under Temurin 25.0.3, and are medians within one run. The machines are shared: the same code
on the same core varied by up to 40% between runs. *Xeon* has 2 MB of L2. *EPYC* is a one-core Zen 5 virtual machine with
1 MB. *Starved* is another of those, on a host so busy that copying took 2 ns a float where the first took 0.7.

## The first version, in GFLOP/s

In brackets is numpy 2.4.6's OpenBLAS with its SkylakeX kernel, which packs in every call; ours is packed beforehand.

| m x k x n | Xeon | EPYC | Starved |
|---|--:|--:|--:|
| In cache (OpenBLAS: 2048 cubed) | 176 (157) | 201 (178) | 121 (94 to 133) |
| 64 x 3900 x 3900, weights from memory | 137 | 139 | 56 |
| 128 x 3900 x 3900 | 156 (131) | 160 (148) | 67 (76) |
| 256 x 3900 x 3900 | 156 (146) | 169 (170) | 80 (81) |
| 3900 x 512 x 3900, accumulated | 159 (159) | 169 (186) | 81 (92) |
| 128 x 256 x 3900 | 163 | 158 | 85 |
| 128 x 3900 x 16 | 90 | 120 | 90 |
| 128 x 16 x 3900 | 82 | 144 | 98 |

| ns an element | Xeon | EPYC |
|---|--:|--:|
| Packing 128 x 3900, plain and transposed | 0.32, 0.52 | 0.13, 0.26 |
| Packing 3900 x 3900 as the right operand | 0.81, 1.12 | 0.80, 0.96 |
| relu(x + bias); gelu(x + bias) | 0.30; 1.13 | 0.26; 0.91 |
| A step of descent on 3900 x 3900 | 0.91 | 0.92 |
| Normal random numbers; fingerprints | 1.66; 0.69 | 0.81; 0.29 |

Those EPYC machines set `OPENBLAS_CORETYPE=Haswell`. With it, 2048 cubed ran at 61 to 85 instead of 170. A peak
measured that way would double our share.

## The product

- **Generated kernels.** A register tile needs a local variable for each vector, so `KernelWriter` emits its bytecode. With
  one constant segment for all memory and addresses masked to 60 bits, the compiled loop has no bounds check.
- **Tile**, here the sums that are kept in registers. 6 rows by 4 vectors reached 171 in cache on the Xeon and about 190 on the EPYC. 12 by 2 reached 160 and at best
  158. Unrolling twice by hand fell to 125 to 145, and 93. A 2-row kernel finishes 64, 128 and 256 rows without waste. An
  8 by 1 kernel lifted n = 16 from 36 to 90 on the Xeon.
- **AVX2** has half the registers. Its tile was 4 by 2, then [5 by 2](desk.md), and has been 6 by 2 since the [second pass](#the-second-pass).
- **Slab depth**, the stretch of the inner index that is packed and multiplied in one go. At 128 rows on the Xeon, with reading ahead, 128, 256 and 512 gave 151, 158 and 167. Without it, 1024
  gave the same as 512. On the EPYC 256, 384 and 512 were within the noise.
- **The loss is in waiting for memory,** and Java has no prefetch. We tried, at 128 rows:

  | | Xeon | EPYC | Starved |
  |---|--:|--:|--:|
  | One ordinary read of the next panel in each step | 146 to 167 | 127 to 123 | 68 to **36** |
  | A burst of reads before each tile | 135 to 135 (best runs) | 168 to 140 | |
  | Real prefetch instructions in a burst, by a call to 11 bytes of machine code | 135 to 135 (best runs) | 168 to 162 | |

  So at first only Intel processors read ahead. We had expected real prefetches to win, and dropped them.
- **Fetching the sums** of 24 or 48 rows in one burst overlaps their misses. For the gradient on the EPYC it gave 142
  against 136; prefetch instructions gave 138 in that run, and 173 against 162 in another. On the Xeon, 48 rows cost the
  128-row product 4% (155 against 162), so there it is 12; the first table predates that.
- **Order.** Keeping a left tile in L1 and walking 128 or 256 columns was up to 7% better on the Xeon, the same on the EPYC,
  and 25 to 30% worse on the starved one, so we walk down one panel. Blocks of 132 rows cost 5 to 10% against 264 or 528.
- **Transposing** by interleaving through L1 replaced a scalar loop: 1.3 to 0.5 ns on the Xeon, and 2.6 to 0.26 on the EPYC.
  From cold memory it costs 1.2 to 1.4 ns on the Xeon, against 0.8 for a plain copy. Touching the source first, in wider
  bands, gave 1.0 to 1.2: too little to keep.
- **Not tried:** any ARM machine. Skipping ReLU's zeros [came later](skipping-zeros.md).

## The second pass

Medians of separate runs cannot show a few percent on these machines. So this time all variants were loaded into one JVM, each by its own
class loader, and called in turn, a few milliseconds each. Two copies of the same code then agree within 0.5%. *Milan* is an EPYC
with AVX2 and 512 kB of L2. Weights come from memory in every call.

Eight cores at once, at 7c5fead, in GFLOP/s over all calls. OpenBLAS is 0.3.21, called in the same turns, and packs in every call.

| m x k x n | Milan: OpenBLAS | before | after | Xeon, overloaded: OpenBLAS | before | after |
|---|--:|--:|--:|--:|--:|--:|
| 64 x 3000 x 3072 | 79 | 77 | 87 | 66 | 96 | 90 |
| 128 x 3000 x 3072 | 85 | 81 | 87 | 102 | 135 | 135 |
| 256 x 2048 x 2048 | 86 | 77 | 82 | 113 | 130 | 134 |
| A gradient of 512 x 5000 over 512 rows | 86 | 74 | 80 | 125 | 127 | 127 |

- **A shared core is short of instructions.** In the fastest half of the turns the Milan gained 2 to 12%, and in the slowest tenth 15 to 18%.
  The loop had 10 instructions of its own for 10 to 24 multiplications. It now takes four steps at a time. Unrolling had spilled before;
  it no longer does, with a fence before each row, and with factors spread as ints, since C2 often left a float's conversion in.
  Loops that C2 can count were split, and got bounds checks or spills. One whose address is masked in each round is left alone.
  In the slowest tenth, OpenBLAS is still 3 to 15% ahead on the Milan.
- **A tile of four rows** finishes 64, 128 and 256 rows. Two rows have too few chains to keep the multipliers busy.
- **Reading ahead** gave the Milan 4 to 7% at 64 and 128 rows once it was only two reads in four steps. On four Zen 5 machines, against the
  same kernel without, it gave +3 to +4% at 256 rows, -1 to +7% on gradients, -4 to +3% at 128 rows and -1 to -8% at 64. There it is used from 192 rows.
- **Transposing in registers,** by a generated kernel, is 1.2 to 1.6 times as fast as through L1, and at least 1.1 times with AVX2.
  **Reading a right operand along its rows,** eight at a time, is 1.3 times as fast as down each panel, and twice with AVX2. Packing fell from 0.065 to 0.046 s of
  a `desk` iteration.
- **Not taken.** Slabs of 1,024 gave forward products 2 to 4% on the Milan and 1% on the Xeon, cost gradients up to 3%, and would double
  their packed memory. Interleaving the left rows gave 0 to 4% on the Milan, but needs a slower packing. Smaller blocks of rows or columns gave nothing.
  Machine code of our own would allow real prefetches, but Weft is written in Java.
- **The price** is a longer warm-up: 3.7 to 4.3 s on the Xeon, where it was 3.5 s.

## The JIT was the real danger

1. **Stuck at 1 GFLOP/s.** The first run on both EPYC machines never left C1. With C2 busy, the kernel was compiled at
   tier 2; tier 3 then failed with "out of virtual registers", and nothing leads from tier 2 to C2. `JitDirectives` adds a compiler
   directive that keeps C1 off the large kernels.
2. **Slow warm-up.** With all kernels cold, C2 spent 5.6 s on some 400 methods, mostly the Vector API's own, and had barely
   begun on ours. With those excluded, everything is compiled in about 3.5 s of one core; 12.6 s if Trino starts on it too.
   Warm-up ends when a kernel stops allocating, which needs no idea of the machine's speed.
3. **Wrong answers.** With AVX2, `x.compress(VectorMask.fromLong(species, mask.toLong()))` gave zeros once C2 had
   compiled it. Cold runs and `-XX:MaxVectorSize=32` did not show it. `SameBitsTest` now pins the bits of the kernels in
   separate JVMs: interpreted, with narrow vectors, and hot with and without AVX-512. Run it before trusting a new JDK.
4. **Unexplained.** On the starved machine two of three warm-ups ran into their limit, then 20 s, and in one of those runs
   fingerprints took 20 ns an element. Since then no method is called on a vector that a loop carries, kernels are never
   inlined, and the limit is a minute. It never happened in some 30 runs on the Xeon, so we cannot show that this cured it.
   A node logs how many kernels are still slow.
5. **One JVM in ten or twenty was 2 to 4 times slower** with the unrolled kernel, in the rig above. Medians hid it, and a mean showed it. C2 stops
   ordinary inlining when a method reaches its budget of nodes. `Unsafe.getIntUnaligned` is the only method in a kernel that is neither trivial
   nor marked to be inlined, so if the budget ran out just there, one call stayed in the loop and spilled all the sums. We first
   blamed the profile, and forced the inlining by a directive (a5cd8ab). That left 5 of 32 JVMs slow, under `-XX:MaxInlineSize=10
   -XX:FreqInlineSize=10`. An opaque read is the same instruction and takes no such method: 0 of 24 under the same flags.
   `weft bench jit` now times the product in 100 fresh JVMs, and fails if one is below 55% of the median. Thirty on a busy Xeon gave 132 to 177 GFLOP/s.
   With a plain read put back and those two flags, all thirty gave 17 to 24, so look at the median too; with the opaque read, eight gave 177.
6. **Branches that the warm-up missed** undo a kernel in a job's first iteration, on one node after another. That happened to the
   tile of four rows and to the wire code. `WarmUpTest` now runs real shapes in a fresh JVM.
