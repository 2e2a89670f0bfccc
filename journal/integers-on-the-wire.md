# Integers on the wire, and a grid that needs no state

## The problem

A byte between the real machines costs about 12 ns of processor time, so each bit of an element costs 1.5 ns. That is more than coding it does. On `full` an element of a layer crosses the network 24 times:
as 4 partial sums, 8 activations, 7 gated partial sums and 5 errors. In mixed precision that is about 180 bits.

## The grid

Sums can be added in any order only if every addition is exact. These were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| One step for a product, from the iteration before | Partial sums stay float32. But the step is state, which every commit, clone, import and widening must carry. The first iteration must guess it, and so must any after a layer that was all zeros |
| A step for each row, from its whole norm | A further exchange among the nodes, for each layer and micro-batch |
| Binned summation, as Demmel and Nguyen have it | Needs no step. But a layer whose rows lie at a border between bins sends two planes |
| **A step for each segment, from the norms of its own operands** | The node has both anyway. Steps are powers of two, so the grids nest, and norms differ so little that most are equal. Partial sums must be doubles to be exact in every case |

## The code

Each block of 256 columns is tested for a common power of two. Its integers go in Rice's code: the low bits as they are, and the rest by the unary levels that already coded exponents. Both ends of a gated partial sum have the gate, so it needs no bitmap.
Rows share their levels in groups of 8,192 values, since a message may be only one segment wide.

These are for 64 rows by 1,024 of normal values, as the best of a second's runs on one busy Zen 5 core. Times are in ns an element.

| | Bits | Encode | Decode | The same with AVX2 |
|---|--:|--:|--:|---|
| Activations in bfloat16, as before | 5.98 | 0.52 | 0.39 | 0.87, 0.77 |
| Activations of 0 to 127 | 4.14 | 0.62 | 0.46 | 0.95, 0.86 |
| Partial sums with a deviation of 55 steps, whose entropy is 7.83 | 8.05 | 0.80 | 0.60, with the addition | 1.48, 1.80 |
| The same, gated | 4.07 | 0.73 | 0.68 | 1.89, 2.06 |

We had guessed 0.45 ns. The blocks are short, so each of their four passes pays its own start, and sums are read as doubles. On one machine the code then cost more than the bytes, so there integers go as plain bytes, which is now [how they are held](round-once.md).

On `quarter` an iteration sends 6.8 GB where it sent 10.0. That is 68%, against a target of 60%.

## How coarse

We imitated the arithmetic in PyTorch, with its real grid: twelve layers of 1,024, Adam, 400 steps of 256 rows, and the next character of text. The bits are estimates for a forward sum at the first step.

| | Error of a sum | Bits | Held-out loss, three seeds | Mean |
|---|--:|--:|---|--:|
| Exact | | | 2.752, 2.722, 2.694 | 2.723 |
| Exact, with a tenth fewer steps | | | 2.792, 2.775, 2.731 | 2.766 |
| 8 bits, no grid | | | 2.742, 2.709, 2.697 | 2.716 |
| **A step of up to 0.1 of a typical segment** | 2% | 7.2 | 2.748, 2.725, 2.688 | 2.720 |
| 0.2 | 4% | 6.2 | 2.738, 2.734, 2.698 | 2.723 |
| 0.2, and a bit less for activations and errors | 4% | 6.2 | 2.736, 2.726, 2.694 | 2.719 |
| 0.4 | 8% | 5.2 | 2.756, 2.809, 2.720 | 2.762 |

The sixth row would send about 12% fewer bytes, and so meet the target. We kept 0.1 all the same. These runs are short and far from their best loss, the next doubling costs a tenth of the steps, and the bytes would save
only 2 to 3% of the time. No GPU was free to try it at a real width. The nested grids cost little as the network trained: after 400 steps a sum took 0.4 bits more, and its error was a quarter less.

## At a width of 8,192

This is Weft itself, with its grid: `weft bench learning --width 8192 --layers 3 --batch 256 --iterations 300 --check-every 30 --loss 0`, on two nodes. Each cell has the held-out loss in float32, and then in 8 bits.

| | Seed | Step 60 | 120 | 180 | 240 | 300 |
|---|--:|---|---|---|---|---|
| Adam at 0.0002 | 391 | 2.166, 2.173 | 1.730, 1.761 | 1.180, 1.200 | 1.090, 1.058 | 0.973, 0.980 |
| | 392 | 2.166, 2.165 | 1.863, 1.809 | 1.310, 1.263 | 1.083, 1.057 | 1.097, 1.039 |
| | 393 | 2.171, 2.167 | 1.848, 1.858 | 1.266, 1.277 | 1.067, 1.081 | 0.989, 0.979 |
| SGD at 0.05 | 391 | 2.341, 2.341 | 1.994, 2.004 | 1.889, 1.896 | 1.803, 1.801 | 1.591, 1.591 |

Under Adam, 8 bits reached float32's loss of step 180 in 1.03, 0.97 and 1.01 times the steps. We stopped SGD after one seed, for want of cores.

## Coding what is held

Coding took 12% of a node's time on a grid. Partial sums went from floats to doubles, and back to floats to be coded. Once activations and errors were held as bytes, they were widened to be coded, and rounded again by each receiver.
So were the gates, at both ends. The coder also searched each block for its unit, and each group for its commonest symbols.

Now nothing is converted or searched for. A block of sums stays in floats, with a note of its unit and a bound, and becomes doubles only if an addition might lose a bit. Rows and gates are coded from their bytes, in the order in which they lie.
Every question of Rice's code is one comparison of a vector and one `pext`, which also leaves out what a gate closes. No value changes.

These are for 128 rows by 4,608, with sums that come from memory, in ns of a thread's time for an element. Each is the median of 7 to 31 readings on a Zen 5 whose cores were all busy, so single readings were up to 1.8 times as long. Old and new ran in different processes.

| | Bits, old | New | Encode and decode, old | New | With AVX2, old | New |
|---|--:|--:|---|---|---|---|
| Partial sums | 7.94 | 7.86 | 0.96, 0.94 | 0.78, 0.81 | 1.86, 1.72 | 0.80, 1.59 |
| The same, gated | 4.00 | 3.92 | 1.15, 0.92 | 0.80, 0.86 | 2.89, 2.94 | 0.81, 1.59 |
| Activations | 4.18 | 4.07 | 0.74, 0.64 | 0.51, 0.48 | 1.37, 1.34 | 0.54, 1.03 |
| Errors | 4.27 | 4.13 | 0.74, 0.77 | 0.51, 0.48 | 1.52, 1.46 | 0.54, 1.04 |

An element of a layer on a grid of 5 by 8 thus costs 25 ns to code where it cost 33, or 38 for 76 with AVX2, and its 2% fewer bytes save 3 to 4 ns on the real machines' links. Its products cost about 330 ns, and its bytes 170.
So a node gains 2% there, or 5% with AVX2. We had hoped for 0.35 ns each way.

| Step, for partial sums | Encode | Decode |
|---|--:|--:|
| One loop for all questions, with its masks in memory | 1.71 | 1.62 |
| The same from the cache | 1.11 | 0.85 |
| Four masks in variables, and bits that are or-ed into aligned longs, from the cache | 0.70 | 0.94 |
| And a row's cache lines are touched first, from memory | 0.78 | 0.81 |

**The first version was slower than the doubles.** A block has room for doubles, so its floats are followed by a gap of 1 kB, and the processor's prefetcher gives up. What remains is mostly the unary levels, six or seven for each block, of which the last ask few bytes.

Rounded rows still go as plain bytes below 2 ns a byte. Coding them would save 1% of a node's time at 1.5 ns.

## Choosing the code by the link

On paper, sixteen plain bits would save about 1 ns a sum, and cost one byte more, or 1.5 if gated. We first left it at that, since grids are seldom within one machine. Then we built it and measured.
A message of 128 by 1,024 sums was coded, sent through a loopback socket, decoded and added, all by one thread and from the cache, on a busy Xeon (model 207). Each figure is the median of 2,000 turns, in ns a sum, and a second process agreed within 0.02.

| | Bits | Encode | Socket | Decode | All | All, held to AVX2 |
|---|--:|--:|--:|--:|--:|--:|
| Rice's code | 7.82 | 0.84 | 0.17 | 1.06 | 2.07 | 3.39 |
| The same, gated | 3.90 | 0.87 | 0.10 | 1.08 | 2.05 | 3.34 |
| **Plain, gated or not** | 16.25 | 0.24 | 0.33 | 0.36 | 0.94 | 1.07 |

So plain sums win below 1.2 ns a byte, or 0.9 if gated, and below 2.4 and 1.6 with AVX2. They go plain where a byte costs at most 100 operations of float32, which is about 0.7 ns.
The bound at which rounded rows go plain, 2 ns, would have been simpler, but it takes in an ordinary network of 10 Gbit/s, where plain sums lose. So there is a fourth effort.

Each block says which form it has, and one that is ragged or needs more than 16 bits keeps Rice's code. A plain block ignores the gate, since the sums that it closes are dropped later anyway. No result changes.
**This helps only sums of over 4,096 terms that are split within one machine, or on links as cheap.** We put the gain there at 2% of a job, which is below what we can time. Between the real machines nothing changes.
Three layers of 4,500 on a grid of three nodes showed no gain: 2,446, 2,257 and 2,619 samples a second before, in turn with 1,993, 2,808 and 2,548 after, on a very busy machine. All six had one fingerprint.

A second tester found no loss. Five models on grids had the fingerprints of one node and of the build before, or diverged at the same step: with ragged widths, huge rows, NaN and a kill.
Five million sums of real products went through messages of mixed efforts, with gates, NaN and segments up to two million times apart, and equalled the direct sums, also with AVX2.

## One bit less, in long runs

The [trial of Muon's tiles](muon-on-tiles.md#in-8-bits) also tried coarser codes, over three seeds. The first row's ratios are of six seeds. Its layers are one segment wide, and were put on the grid all the same.

| With Muon in 8 bits | Held-out loss | Rows, at step 1,000 | 2,000 | 3,000 |
|---|---|--:|--:|--:|
| Today's codes | 1.5623, 1.5625, 1.5611 | 1.00 | 1.01 | 1.01 |
| A step of 0.2 | 1.5706, 1.5660, 1.5620 | 1.02 | 1.04 | 1.05 |
| And a bit less for activations and errors | 1.5734, 1.5691, 1.5671 | 1.04 | 1.06 | 1.08 |

With a bit less in each code, the simulator gives `quarter` 5.6 GB for 6.4, and 1.38 s an iteration for 1.43, in one run of twelve iterations. That gains less than the rows cost, so **the codes stay.** The short runs above had shown no loss.
A wide network may bear more noise, which we did not try.
