# Speed on one machine

**The problem.** `desk` is the main job on eight cores of one machine, where it can be set beside PyTorch. The aim is to match PyTorch DDP's steady rate with our whole statement. We about do on an AVX-512 Xeon, and are 3 to 13% short on an AVX2
EPYC. All runs are in [docs/benchmarks.md](../docs/benchmarks.md).

**The baseline** is the tag `baseline`, c2c5b87. Its generator was not registered, so edbdd82 stands in. Alone on the EPYC it does **1,330 samples a second**,
against 2,043 for d71ed1c, which is the 1.54 above. Our first comparison ran two builds side by side, which slows both: 1,088 (1,070 to 1,138; 39% of peak),
against 1,483 (1,404 to 1,500) for ea40592.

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
that we tried did. Shallower slabs, smaller blocks and reading ahead did not help. We took 5 x 2, until
the [second pass](matrix-kernels.md#the-second-pass) made 6 x 2 work.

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

**What was left.** Nodes waited 8 to 18% of an iteration, mostly for whichever core is slow just then. Changing shares by a new attempt, as we then did, could not follow that,
and once froze a passing slowness into the layout (run EPYC 2 at c1c1f27). The first sampling takes 5 to 9 s. The gateways lose up to 7% more than the workers.

## Is the waiting ours?

Nodes wait for 5% of an iteration when the host is quiet, and for 15 to 20% when it is not. We took each iteration's busiest node from the trace.
Its busy time was 0.99 to 1.02 of the iteration in all 11 runs, on both machines. So the pipeline has no bubble at batch 4,096: an
iteration takes what its slowest core takes, and only less work helps. That went into the [kernels](matrix-kernels.md#the-second-pass).

- We guessed that the host places a virtual core worse when it has slept. Keeping the cores awake gave 2,166, 2,043 and 2,077 samples a second, in turn
  with 2,396, 1,796 and 2,112: no.
- We feared that shifting shares chases this noise. Two clusters side by side, one with it and one without, swapped every 50 s, gave ratios
  of 1.05, 1.00, 0.97 and 0.95. It neither helps nor clearly hurts here.
- Sending plain values took as long as leaving out the zeros, and displaced more.
- Wider pieces mean fewer messages. By the cost model, 2,048 columns instead of 1,024 give `rack` 2%, `quarter` nothing, and cost `full` 3%. We left it.

When the host is quiet, the gateway that drives the job sets the pace. In a run's first minutes its compilers take 4 to 7% of its core, and other threads
about 5%, against 1 to 2% and 2% on a worker.

## A small batch

A weight's gradient is added up over *groups* of rows, each of several micro-batches, and a group had 512 rows. At batch 512 that is the whole batch, so the first node could not begin its gradient until
everything was back, and all others waited for it. The cost model had counted that gradient as filling the wait. It now leaves out the
last group's, and tries groups of half the size. The share of an iteration that went to products, on the Xeon, in three rounds:

| Layout | Micro-batch | Group | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|--:|--:|
| Pipeline, as it was | 64 | 512 | 47% | 41% | 47% |
| **Pipeline** | 64 | 256 | 52% | 53% | 53% |
| Four stages of two nodes | 64 | 256 | 52% | 55% | 54% |
| Two stages of four nodes | 64 | 256 | 48% | 54% | 52% |
| Grid | 128 | 256 | 47% | 48% | 42% |

Two later runs with the planner's own choice had only 48 and 46%, with nothing to compare them with at that hour. So the gain may be smaller than this.
Stages of several nodes gained too little for a new kind of layout. On the EPYC, in single runs, groups of 512, 256 and 128 gave 1,486, 1,531 and 1,412 samples
a second. Micro-batches of 32 and 16 are bound by memory: products fell from 105 to 72 and 51 GFLOP/s.

Our first version of that price added the last group to the allowance for queueing, and moved `desk` to micro-batches of 128 to avoid a bubble that
the trace says it does not have. The two are now priced apart.

## What a commit costs

Two runs differ by far more than 3%, so we measured in two ways that do not compare runs' speeds. Within one job, `--commit-every` now compares the iterations just
after each commit with those before and after them. And the processor time of all threads but training's and the compilers' does not depend on who waits for whom.
Both gave about 1.2%, so saving stays as it is. The figures are in [the benchmarks](runs-on-one-machine.md#commits).

## Against the release

We aimed at 1.5 times the steady rate of 45dc9e81 with VNNI, and 1.25 times with AVX2 alone. **The default optimizer misses both.** Old and new ran in turn. The new builds predate the dither in the gradients' operands,
which only the [longer runs](#longer-runs-with-the-dither) include. We had no processor that offered AMX, and did not time a node of `quarter`.

On a Xeon (model 207, VNNI) whose other cores were overloaded, two clusters of **three** one-core nodes stayed up and took turns. Each run was `weft bench desk --server URL --workers 3 --megabytes 30 --iterations 12`, or 40 at batch 512.
Only the first pair was cold. The uneven widths are 1,009, 4,001, 2,003, 3,001, 1,511, 2,503 and 1,013.

| Steady samples a second | 45dc9e81 | New | Medians |
|---|---|---|--:|
| Muon | 2,209; 2,337; 2,565 | 2,447; 2,731; 3,096 | 1.17 |
| Muon, uneven widths | 2,876; 3,249; 3,785 | 3,419; 4,323; 3,841 | 1.18 |
| SGD | 2,817; 3,329; 3,061 | 3,266; 3,619; 3,374 | 1.10 |
| Adam | 2,543; 2,685; 2,582 | 2,864; 3,334; 3,212 | 1.24 |
| Muon, batch 512 | 1,090; 993; 1,306 | 1,136; 1,222; 1,265 | 1.12 |
| Muon, residual | 2,177; 2,032; 1,902 | 2,417; 2,472; 1,961 | 1.19 |

Scoring 87,890 rows with the first model took 13.7 s before and 14.4 after, with 31.8 and 32.3 s of processor time. That is one run: our repeats took half a second of it, so they cannot have scored the rows again.

On an EPYC (Zen 3, AVX2 alone) with 32 virtual cores and nothing else to do, each run started **eight** cold nodes. The first two rows ran side by side for 50 s, and the other four for 32 s, which filled the machine.

| Steady samples a second | 45dc9e81 | New | Medians | Median seconds of arithmetic |
|---|---|---|--:|---|
| Muon | 2,105; 2,849; 2,611 | 2,557; 2,878; 2,659 | 1.02 | 1.10, 1.05 |
| Muon, uneven widths | 2,871; 3,621; 2,829 | 2,858; 3,626; 4,076 | 1.26 | 0.90, 0.75 |
| SGD | 2,336; 2,448; 1,885 | 2,294; 2,324; 1,910 | 0.98 | 1.17, 1.18 |
| Adam | 2,258; 1,843; 2,489 | 2,167; 2,457; 1,621 | 0.96 | 1.17, 1.16 |
| Muon, batch 512 | 857; 791; 764 | 822; 547; 681 | **0.86** | 0.30, 0.30 |
| Muon, residual | 1,308; 1,799; 1,748 | 1,252; 1,418; 1,851 | **0.81** | 1.39, 1.34 |

Two of the three uneven pairs are level, so 1.26 does not show that its target is met. Over the whole statement, Muon had 1,426, 1,919 and 1,919 before, and 1,861, 2,157 and 2,049 after.

**The last four rows looked slower.** Their ranges overlap and their arithmetic is equal; what varies is the wait for the slowest node, from 0.3 to 1.3 s at batch 4,096. These runs were too short: the residual ones had
four to eight iterations, so they mostly time compiling. The new build also got fewer of them done (5, 4 and 6, against 5, 8 and 7). We suspected that it compiles more, such as Muon's integer tiles. The longer runs below bear out neither that nor the loss; they leave out SGD.

PyTorch's DDP, in float32 since that processor lacks bfloat16, did 1,106, 1,127, 1,128 and 1,134 in four copies at once. Our steady rate with SGD is 1.7 to 2.1 times that, as the release's already was. It was conda-forge's build, with a BLAS that we did not tune for this processor. DDP was not run on the Xeon.

### Longer runs, with the dither

The processor was again an EPYC (Zen 3: family 25, model 1; AVX2 alone) with 32 virtual cores and nothing else to do. Each run started eight cold nodes, the release's first and the new build's next.
Two rows ran side by side, on cores 0-7 and 16-23: the first two for 110 s with seed 4417, and the last two for 80 s with seed 5821. No run is left out.

    taskset -c 0-7 weft local start --dir DIR --nodes 8 --port PORT --memory 3G --cores-per-node 1
    weft bench desk --server URL --megabytes 40 --seed 4417 --seconds 110 --optimizer muon --batch 512    # or --with residual=true

| Samples a second | Iterations | Steady, 45dc9e81 | Steady, new | Medians | Whole, 45dc9e81 | Whole, new | Medians |
|---|--:|---|---|--:|---|---|--:|
| Muon, batch 512 | 194 to 218 | 1,040; 1,049; 1,054 | 1,036; 1,100; 1,100 | 1.05 | 892; 928; 975 | 923; 968; 974 | 1.04 |
| Muon, residual | 48 to 56 | 2,118; 2,044; 2,257 | 2,125; 2,351; 2,343 | 1.11 | 1,798; 1,771; 2,052 | 1,779; 1,982; 2,007 | 1.10 |
| Muon | 37 to 49 | 2,558; 2,646; 2,374 | 2,461; 2,462; 2,944 | **0.96** | 2,150; 1,890; 2,012 | 1,850; 2,065; 2,464 | 1.03 |
| Adam | 43 to 54 | 2,751; 2,715; 2,780 | 2,766; 2,741; 3,117 | 1.01 | 2,125; 2,400; 2,401 | 2,404; 2,403; 2,751 | 1.00 |

| Median seconds of an iteration, old and new | Arithmetic | Links | The slowest node | The round trip |
|---|---|---|---|---|
| Muon, batch 512 | 0.267, 0.253 | 0.040, 0.040 | 0.079, 0.083 | 0.114, 0.107 |
| Muon, residual | 1.225, 1.137 | 0.257, 0.244 | 0.330, 0.251 | 0.090, 0.113 |
| Muon | 1.128, 1.159 | 0.164, 0.159 | 0.301, 0.323 | 0.026, 0.011 |
| Adam | 1.042, 1.050 | 0.151, 0.146 | 0.270, 0.249 | 0.024, 0.030 |

After each run of the last two rows, the model scored 62,500 rows, and then 62,500 others. These are the client's seconds, with Muon's three models before Adam's:

| Scoring | 45dc9e81 | New | Medians |
|---|---|---|---|
| First | 14.0; 14.5; 15.3; 17.0; 12.7; 14.7 | 14.3; 13.2; 14.4; 12.8; 13.8; 14.0 | 14.6, 13.9 |
| Second | 10.3; 11.5; 11.3; 12.2; 9.3; 10.9 | 10.2; 10.6; 9.5; 10.1; 9.3; 10.7 | 11.1, 10.2 |

**Batch 512, the residual network, Adam and scoring are no slower.** All ranges overlap, so no gain is shown either.

- **With AVX2 alone, the default optimizer has gained nothing that we can measure.** Its pairs are 0.96, 0.93 and 1.24, and in the last one Adam beside it sped up too, so that was probably the host. A loss of a few percent cannot be excluded. We did not time the dither by itself.
- **It does not compile more.** In the first two rows, the compilers of all eight nodes took 119 to 149 s of processor time before, and 129 to 147 s after, counted from the nodes' start. Both builds planned the same blocks and micro-batches.
- **The residual network may start more slowly.** In its first 14 s an iteration took 3.0, 2.7 and 2.1 s before, and 3.3, 3.2 and 4.2 after. That is 3 to 7 iterations, all that the short runs had. We did not find the cause, and the whole statement's rate includes it.
  At batch 512 those figures are 1.06, 0.65 and 0.55 against 0.75, 0.72 and 0.60, so we take its 0.86 for the noise of a full machine.

## The trace

It has still not been opened in Perfetto. We tried to install Perfetto's trace processor, and had no source for it. Our own scripts read the file as JSON.
