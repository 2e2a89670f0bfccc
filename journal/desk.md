# Speed on one machine

The aim was to match PyTorch DDP's steady rate with our whole statement. We about do on an AVX-512 Xeon, and are 10 to 33% short on an AVX2
EPYC. All runs are in [docs/benchmarks.md](../docs/benchmarks.md).

**The baseline** is the tag `baseline`, c2c5b87. Its generator was not registered, so edbdd82 stands in: **1,088 samples a second**
(1,070 to 1,138; 39% of peak) on the EPYC, against 1,483 (1,404 to 1,500) for ea40592 running beside it.

We expected packing and the wire codec to be the losses, and planned to fuse them. The breakdown showed each at 3 to 6% of an
iteration, so we left them alone. These were larger.

**The AVX2 kernel had too few sums.** Its 4 x 2 tile keeps eight chains in flight, exactly what two multipliers of four cycles need,
with no slack. Larger tiles spilled, because C2 loads all of a step's factors first. One core of the EPYC, in GFLOP/s, best tenth of the calls:

| Tile | Instructions a step | In cache | 256 x 2048 x 1024 |
|---|--:|--:|--:|
| 4 x 2 | 25 | 81 | 75 |
| 5 x 2, with `acquireFence` between rows | 27 | 100 | 91 |
| 6 x 2, with fences in lucky places | 30 | 100 | 90 |
| 6 x 2, rows split by branches that are never taken | 41 to 48 | not run | |

The fence costs no instruction and keeps the loads in order. With six rows only 3 of 16 placements avoided a spill; with five, all three
that we tried did. Shallower slabs, smaller blocks and reading ahead did not help.

**The compiler shared the core.** Twenty to sixty seconds into a run, C2 still took 4 to 8% of a gateway, on JSON, HTTP and streams, and
the slowest node sets the pace. With its thresholds eight times higher, except for the kernels, a worker's compilers used 7 s from start to finish,
not 15, and the busiest gateway's 13 s, not 31. The machine was about 30% faster in the second run, which explains part of that. Only
nodes with one or two cores get these flags. Their effect on queries has not been measured.

**The first reading of speeds was noise.** Equal cores read from 49 to 92 GFLOP/s, as their siblings were busy or idle, and shares
followed: one node was busy for 1.6 s and another for 3.2 s. Nodes on one host now start as equals.

**A timed run sampled for iterations that it would never reach:** up to 2 GB for the second spool. It now asks for 1.25 times what
its pace promises. We found this by reading, and did not time it apart.

**What did nothing.** Blocks of 32 instead of 128 gave 1,240 samples a second against 1,238, and micro-batches of 128 gave 1,215.
Running three variants at once is no way to measure: with 24 cores busy, products fell to 54 GFLOP/s.

**What is left.** Nodes wait 8 to 18% of an iteration, mostly for whichever core is slow just then. Rebalancing cannot follow that,
and once froze a passing slowness into the layout (run EPYC 2). The first sampling takes 5 to 9 s. The gateways lose up to 7% more than the workers.
