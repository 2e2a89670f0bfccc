# Mixed precision: rounding at points that belong to the definition

## The problem

Links took a third of a node's time, and no setting of a socket lowers their price ([below](#what-a-message-costs)). The lossless
[code on the wire](wire-format.md) was within 2% of the entropy of float32, so the only way to send less was to keep fewer bits.

Rounding an activation is easy, since it is one value whoever computes it. More than half of the bytes, though, are partial sums on their
way along a [chain](chained-sums.md). If a node rounded them when it sent them, the bits would depend on where the matrix is cut, and
the planner could no longer move a border or replace a node.

## Options for the partial sums

| Option | Bits depend on the cuts | Bytes | Verdict |
|---|---|---|---|
| Leave them in float32 | No | 73% of float32's | Too little gain |
| Round where they are sent | Yes | 42% | Breaks the third promise |
| Round after every 512th term | No | 42% | Cuts 512 apart are a sixth of a tile, too coarse to balance with |
| **Round after every 128th term, with more bits for longer sums** | No | 45%, measured | Chosen |

How the order of a sum can shorten the round trip is a [decision of its own](round-trip.md). It made a sum of more than 4,096 terms two chains, each rounded as is described here.

The chosen rule has a property that we did not plan. **A cut may still fall anywhere.** The points of rounding count from the start of the
whole sum, and the code on the wire is lossless and looks at the bits of each row. A cut between two points therefore sends full floats, and
gives the same result. No part of the planner has to know about alignment to be right, and `ExecutorTest` cuts mixed programs at blocks of 4, 7 and 16.

One rounding to bfloat16 has a relative error of 0.17%, and the errors of n roundings grow as the root of n/2. So a chain keeps 8 significant bits for up to
32 segments, 9 for up to 128 and 10 for up to 512, which holds its error under 0.7% at any width. Each further bit is a plane of its own on the wire.

## Where the kernel rounds

Products of 128 or 64 rows by 3,968 by 3,072, on one core of an EPYC with AVX-512. The builds ran in turn in one process, and the figures are medians of 120, in GFLOP/s.

| Kernel | 128 rows | 64 rows | 128 rows, with AVX2 |
|---|--:|--:|--:|
| float32, as before | 198 | 183 | 105 |
| Called for each segment, rounding as it stores the sums (49ad06f) | 186 | 170 | 100 |
| **A loop over segments inside the kernel, rounding in registers** | 197 | 187 | 103 |

The first way would have given back a third of what mixed precision gains. The second is free, because its two integer instructions for each
register run beside the multiplications. It rounds ties away from zero, since ties to even take twice the instructions, and one sum in 65,000 is a tie.

## What is sent

`weft bench kernels WIRE`, in bits an element. Encoding takes 0.5 to 0.7 ns an element and decoding 0.4 to 0.6, much as before.

| | float32 | mixed |
|---|--:|--:|
| Activations, half of them zero | 14.0 | 6.0 |
| Partial sums, at 9 bits | 26.8 | 11.8 |
| Gated partial sums | 14.6 | 7.0 |
| `quarter`, at the sockets | 22.0 GB | 9.9 GB |

Sparse, gated and narrow used to be patterns of syntax, so that `sign(a)` for `step(a)` cost half as many bytes again. `ValueProperties` now derives them from the
parts of a formula, and `EXPLAIN TRAIN` lists the bytes of each kind.

## What a message costs

With fewer bytes, the number of messages matters more. Twelve machines of one core sent 20 MB/s round a ring, on four connections each, beside a busy loop
that counted the time that it lost. The figures are nanoseconds a byte, for both ends together, and each is the mean of 36 trials.

| Bytes in a message | 59,000 | 95,000 | 250,000 | 1,000,000 |
|---|--:|--:|--:|--:|
| As we do it | 12.9 | 12.6 | 10.5 | 8.8 |
| A fixed receive buffer | | | 10.2 | |
| No quick acknowledgements | | | 10.3 | |
| Reading only once a whole message should be there | | | 10.4 | |
| Reno in place of BBR | | | 9.7 | |

So a message costs 0.35 ms and 8.6 ns a byte, whatever the socket is told. We had counted 0.8 acknowledgements for each packet, and guessed that they
were a quarter of the cost; nothing that we tried removed more than a tenth of the packets. The planner now tries pieces of 2,048 columns where the round trip
stays hidden, which on `quarter` leaves 760 of a node's 1,100 messages.

## What it gained

Over the whole statement, in [three runs each](runs-on-real-machines.md#mixed-precision-against-the-first-release), mixed precision was 1.24 times as fast as the first release on 100 machines of one core, and 1.35 times on 25 of four.
The targets were 1.4 and 1.45. With [two chains](round-trip.md), later runs gave 1.25 and 1.37, and 1.34 on 400 machines against a target of 1.7. The bytes fell to 45%, but the links' time only to 63%, since each message has a price of its own. And the wait for the slowest node hardly changed. We had also hoped for 1.15 times in float32,
from reading ahead, wider pieces and calmer shifting. Each had won a few percent in its own trial, and together they gave 1.01 to 1.02, which is within the noise.

## Does it learn as well?

We trained `desk` (42 million parameters) for 400 iterations in both precisions, from the same weights on the same batches, and scored the held-out rows every ten iterations.
The middle columns give the steps that mixed precision needed to reach the best loss that float32 had by some iteration, over the steps that float32 needed.
The [recorded runs](runs/README.md) have the whole curves.

| Optimizer | Seed | By 100 | By 200 | By 300 | Mean of the last ten losses: float32 | mixed |
|---|--:|--:|--:|--:|--:|--:|
| SGD | 21 | 1.00 | 1.00 | 1.00 | 1.023 | 0.998 |
| SGD | 22 | 1.21 | 1.04 | 1.13 | 0.987 | 0.985 |
| SGD | 23 | 1.00 | 1.00 | 1.03 | 1.053 | 1.062 |
| Adam | 21 | 0.99 | 0.90 | 1.22 | 0.302 | 0.303 |
| Adam | 22 | 0.98 | 0.99 | 1.01 | 0.275 | 0.274 |
| Adam | 23 | 1.00 | 1.01 | 1.00 | 0.285 | 0.285 |

The target is 1.05. The median is 1.00 and the mean 1.03, and three of the eighteen figures are over the target. The curves are not monotone, so one lucky check can move a figure that far, and the
losses at the end show no difference. We have not repeated this at a larger width, where a sum is rounded more often.

## Residual networks

No product reads the stream of a residual network, so at first it stayed float32. It now has [a rule of its own](derived-gradients.md#making-the-stream-cheaper).
