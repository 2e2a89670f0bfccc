# Runs on real machines

This is the record of the benchmarks up to 19a2af73, as it stood in the manual. [Today's figures](../docs/benchmarks.md) are there.


The [rules and the one-machine results](../docs/benchmarks.md) apply here too. Goodput is 6 x parameters x committed samples a
second, as a share of what OpenBLAS does on all workers with every core busy.

**The machines.** Workers are AMD EPYC virtual machines with one core and 4 GiB, unless stated, on a tunnelled network. They share their
cores with strangers and with each other: OpenBLAS gave a mean of 135 to 200 GFLOP/s, depending on the hour, and a byte sent and received
cost about 12 ns of processor time. Gateways are dedicated, with 4 cores, or 8 for `full` and most of `quarter`, and are not counted in the peak.

**Every run on this page is from before the fixes that followed ad0d0f4c,** and none has been repeated. [Some of those cost speed](the-fixes.md#what-they-cost-in-speed).
In the README's table, the float32 figures for 400 machines, and those beside PyTorch for 25 machines of one core, are of [the first release](#the-first-release). No figure there or here [skips zeros](skipping-zeros.md).

## Mixed precision, against the first release

The first release is 93ebad7. It ran in turn with 38843a5 on the same machines, for four minutes each time, with every node restarted between runs:

    weft bench full|quarter|rack --server URL --seed 12 --precision float32|mixed --peak SUM

`full` ran once each. The smaller clusters ran as three pairs at the same time, each pair on machines of its own with one gateway, and not always with the same program first.

| Cluster | 93ebad7, samples a second | Mixed | Times as fast | Target | Share of peak | Bytes |
|---|---|---|---|---|---|--:|
| `full`: 400 machines of one core, 6 B parameters | 419 | 560 | 1.34 | 1.7, **missed** | 24% to 32% | 45% |
| `quarter`: 100 of one core, 1.5 B | 563; 569; 556 | 723; 694; 692 | 1.28; 1.22; 1.25 | 1.4, **missed** | 33% to 42% | 44% |
| 25 of four cores, 375 M | 2,319; 2,627; 2,220 | 3,175; 3,194; 3,219 | 1.37; 1.22; 1.45 | 1.45, **missed** | 37% to 52% | 44% |

**Every target for speed is missed.** That for bytes, at most half of the first release's on `full`, is met. The hosts were busy: a core reached 138 to 156 GFLOP/s, where a quiet one reaches over 200.
In each of the three pairs that we compared, one of each size, every training loss of the mixed run was within 0.2% of float32's. Those runs lasted only 13 to 69 iterations.
[The recorded runs](runs/README.md) have every figure.

| A mixed run | Seconds an iteration | Arithmetic | Links | Slowest node | Round trip | GB sent |
|---|--:|--:|--:|--:|--:|--:|
| `full` | 13.3 | 6.11 | 2.58 | 3.34 | 1.42 | 45.1 |
| `quarter` | 10.7 | 6.05 | 2.24 | 2.23 | 0.21 | 10.0 |
| 25 of four cores | 2.4 | 1.65 | 0.42 | 0.29 | 0.08 | 2.2 |

The largest loss that remains on `full` is the wait for whichever node is slowest in each iteration, and next come the links. In the simulator, moving work within
an iteration [wins back little of that wait](pipeline-simulator.md#why-moving-work-within-an-iteration-gains-so-little), so we have not built it. The simulator was
[too hopeful about these runs](pipeline-simulator.md#the-simulator), by 17 to 22%. After the run of `full`, `system.trace` had operations of at least four iterations for every one of the 400 nodes.
[The provisional update](provisional-update.md) and the skipping of zeros have not been timed on clusters of these sizes.

**Float32 was last compared at f81ab47,** before [the hops were shortened](round-trip.md), in three rounds on one set of machines. It gave the first release's fingerprints, and was no faster.
The peaks of those runs were entered into their files afterwards.

| Cluster | 93ebad7 | f81ab47, float32 | Median over 93ebad7's | Target | f81ab47, mixed |
|---|---|---|--:|---|---|
| `quarter` | 457; 490; 494 | 476; 497; 503 | 1.02 | 1.15, **missed** | 603; 607; 617 |
| 25 of four cores | 2,194; 2,362; 2,419 | 2,351; 2,384; 2,517 | 1.01 | 1.2, **missed** | 3,095; 3,182; 3,227 |

Mixed precision was then 1.24 and 1.35 times the first release, and is now 1.25 and 1.37 in the median. So the shorter round trip and the other changes since f81ab47 show no gain beyond the noise at these two sizes.

### Kills, residual blocks and Adam

These runs are of `rack`, 25 machines of one core, in mixed precision. Those at 38843a5 had one gateway.

| Run | Commit | Samples a second: whole | steady | |
|---|---|--:|--:|---|
| Plain, for fifteen minutes | 38843a5 | 845 | 850 | It ran second, without a restart |
| The same machines, with a node killed every five minutes and restarted 20 s later | 38843a5 | 747 | 829 | **88% of the plain run, against a target of 90%.** There were three kills, and all 83 losses equal the plain run's |
| Plain, for 200 s, on other machines | 38843a5 | 724; 833; 801 | 835; 923; 862 | The first, fourth and sixth runs there |
| `residual = true`, on those machines | 38843a5 | 426; 429; 708 | 731; 703; 742 | The second, third and fifth. In the median, steady is 85% of the plain network's, which is the target; run by run it is 88%, 76% and 86% |
| Adam, for two minutes | 1e05189 | 532 | 647 | No worker held over 2.1 GB. A plain run beside it gave 627 and 732 |
| `holdout = 0.1`, for three minutes | 1e05189 | 344 | 737 | The statement took 357 s, so judging the result added almost three minutes. [It is shorter now](#what-a-holdout-and-the-third-copy-cost) |

**The first two residual runs met a fault that has since been mended.** Each began a minute after all nodes had been restarted on their old folders, and drew its sample on only 6 of the 25 nodes, in 64 to 67 s.
Without a restart, the same table was sampled on all 25 in 5 to 8 s, for either network. In the second of these runs a node had first failed to answer, but not in the first.
The likely cause, which we reproduced on one machine: a cold worker of one core answered no call while it bound the program, so the scan was repeated without it. We have not repeated these runs.

An earlier run with kills, at f81ab47, kept about 87% of its speed, and all of its 76 losses equalled those of a quiet run on other machines.

### What a holdout and the third copy cost

These are single runs of `rack` in mixed precision with `holdout = 0.1`, on the same 25 machines. An iteration took 6.2 s. Judging is the time from the last commit to the job's end.

| | Commit | Held-out rows | Seconds | |
|---|---|--:|--:|---|
| Drawing the rows, and judging a first version | 8a771ee | 65,536 | 113 | |
| The same, to the same loss | 0c51c88 | 65,536 | 55 | The draw took 4 s of that |
| Judging, with the rows drawn already | 0c51c88 | 32,768 | 24 | |
| What the job's first check delayed it by | 0c51c88 | 32,768 | 31 | With the draw. The check took 45 s beside training |
| What a third copy of 1.5 GB delayed it by | 0c51c88 | | at most 1.6 | The copy took 3.4 s. One is made every six minutes, so it costs under 0.5% |

On this network, scoring a row costs as much as training on it, since [scoring sends activations in float32](scoring.md#what-a-large-models-held-out-rows-cost). So the default sample is now
three batches, here 24,576 rows, every 100 iterations. **We have not run that default.** In proportion, its checks cost 3.3% of the job, and judging takes 22 s on the first night and a minute on later ones, which
score three times. That is 3% of a job of half an hour.

### Too many analysts

[`weft bench overload`](runs-on-one-machine.md#overload) offers 1, 3 and 10 times what the cluster can serve beside training. On `rack` there were three dedicated gateways. The local clusters
have four nodes, each pinned to one core. Each row is one run, and [the recorded runs](runs/README.md) have every figure. Bold figures miss their target.

| Cluster | Commit | Each load | Served a second | Least over best | Lookups' p99 | Training, of its speed under a light load | and of its speed alone | New attempts | Open 10 s later |
|---|---|--:|---|--:|--:|--:|--:|--:|--:|
| The target | | 120 s | | 80% | 1 s | 70% | | 0 | 0 |
| `rack`, before queries were paced | 1e05189 | 120 s | 16.2; 22.1; 25.1 | **65%** | 0.36 s | **50%** | | **4** | |
| `rack` | 38843a5 | 120 s | 4.7; 5.4; 5.8 | 81% | 0.23 s | 93% | 88% | 0 | 0 |
| `rack`, at 1 and 10 times only | 48db7e2 | 48 s | 7.0; 7.5 | 94% | 0.11 s | 95% | 89% | 0 | 0 |
| Local, a dedicated gateway, on a busy Xeon | 48db7e2 | 120 s | 5.6; 6.7; 6.8 | 83% | 0.86 s | 75% | 69% | 0 | 0 |
| The same on an idle EPYC, before queries were paced | 8a771ee | 48 s | 11.3; 14.5; 10.4 | **71%** | **1.57 s** | **56%** | 47% | 0 | 0 |
| The same on another idle EPYC | 48db7e2 | 48 s | 3.5; 4.7; 4.0 | **75%** | **2.40 s** | 76% | 66% | 0 | 0 |
| Local, three gateways that train, on the Xeon | 48db7e2 | 32 s | 1.6; 1.7; 1.7 | 93% | 0.51 s | 84% | 67% | 0 | **2** |

No run had a wrong answer or a change of leader. Queries used to take half of some nodes despite their quota, and [the journal](analysts.md#what-the-quota-did-not-see) says why.
**The price of holding them to it is that a cluster that trains serves a quarter to a half as many small joins as it did.**

- The run on `rack` at 48db7e2 is shorter than prescribed, and its source had a tenth of the size. Its loads hold only seven iterations each, and its 12 s after the load ran at 82% of the speed before it.
  An earlier draft, with loads of 80 s during which the job also read its source, kept 78% of training's speed and 68% of the best throughput, with no new attempt.
- A gateway of one core needs a second or two for a burst of 300, and its lookups wait meanwhile. The first burst is the worst, and in a run of 48 s it alone decides the p99.
- Where gateways of one core also train, the lookups use up most of their quota. Joins then get only the slowest pace, and take about eight seconds. Such gateways should be dedicated.
- Two more local runs on EPYC, one of each kind, were stopped before they ended, when our time on the machines ran out.

## Vectors of twice a node's memory

`rack` ran once at 3ea9cde with an embedded account and an embedded bag of 96 Zipf terms in each example. The commonest term is one in forty.

    weft bench rack --server URL --peak SUM --seed 11 --terms 96 --with embedding_size=256 --iterations 20 --explain

| | Measured | Target |
|---|--:|--:|
| Vectors in the last version, of 8.5 million keys | 8.8 GB | Twice a node's 4 GiB: 8.6 GB |
| Bytes that the busiest node moved, over the mean | 1.38 | At most 1.5 |
| Samples a second in float32: whole, steady | 442, 495 | |
| `CREATE MODEL` and the first batch, on 24 million rows of 1.8 kB | 18 s, 18 s | |

An iteration took 16.6 s, where the plan expected 8.9 s. Each one met 430,000 new keys, and committing them took 1.9 s of every node's time in it. The planner also kept two thirds
of the memory for the 900 GB of vectors that the whole source has keys for, and so let fewer rows be under way.

We stopped two earlier jobs on these machines. The first, right after the table was written, took 83 s to draw twice as many rows and did so on only 22 of the nodes; we do not know why.
The second was started while the first still ran, and got only 12 nodes.

## Sources of plain columns and joins

Two machines of four cores and 16 GiB each held both copies of a source, which filled a third to a half of their free disk. `freight` then drew 2.1 million rows. Each source ran twice at acbd74b.

    weft bench freight --server URL --millions 20 --wide 130 --iterations 500 --seed 5
    weft bench freight --server URL --millions 100 --iterations 500 --seed 5

| Source | GB a node, before copies | `CREATE MODEL`, s | Sampling the first batch, s | At 100 GB a node: `CREATE MODEL` | first batch |
|---|--:|--:|--:|--:|--:|
| One table of 140 plain columns | 6.3 | 23, 18 | 25, 24 | 5 to 6 minutes | 6 to 7 minutes |
| 100 million shipments, joined to the aggregates of 400 million readings and to two other tables | 3.8 | 153, 141 | 130, 135 | 63 to 68 minutes | 58 to 60 minutes |
| The same at 3ea9cde, before [slices](source-slices.md), once and on other machines | 3.8 | 234 | 172 | Would run out of memory | |

**Finding new keys takes no time at any size,** since [there is no such step](../docs/embeddings.md#which-key-has-which-vector).

The last two columns are in proportion to the bytes; that size was not run. Much of these tables may have been in the page cache, and the wide one needs a disk that reads 300 MB/s. They also assume that the speeds of many nodes add up, which two machines cannot show.
The joined source is read in slices of a fixed size, eight here, so its memory does not grow with it. At 100 GB a node it would have 1.3 billion shipments on each. Its hour is paid at the start of every job, and again for each
sixteenth of the source that the job draws, so a small network would spend most of its night waiting. [Store such a join in a table](../docs/training-data.md#batches) and append to it.

## The first release

The rest of this page describes runs up to 93ebad7, all in float32.

**The commands.** `weft bench peak` on every worker at once, and then:

    weft bench rack|quarter|full --server URL --peak SUM --seconds N

The notes below say how a run differed; the exact command lines and seeds were not recorded. The benchmark kills and slows no node; that was done from outside. A *draft* of a commit is the uncommitted work that
became it, so those runs cannot be repeated exactly.

### Against the targets

The fault-free runs since [tiles shift between iterations](shifting-tiles.md), with sources of the prescribed size:

| Workload | Target | Whole statement | Steady | |
|---|--:|--:|--:|---|
| `rack`: 25 machines, 375 M parameters | 40% | 37.1%, 38.3%, 42.0% | 41.4% to 45.9% | Met in one run of three (517acff, ecb9303, 2efc9e7) |
| `quarter`: 100 machines, 1.5 B | 38% | 23.8%, 34.8%, 36.5% | 34.1% to 39.4% | Missed by 1.5 to 14 points (2efc9e7 twice, and a draft of 6083aae) |
| `full`: 400 machines, 6 B | 35% | 25.7% | 27.9% | Missed by 9 points, in one run (2efc9e7) |
| `rack` against sharded PyTorch | 2 times | 3.7 times | | Met, at 7879f4c |
| `rack` against pipelined PyTorch | ahead | 1.7 times | | Met, at 7879f4c |
| `rack`, a node killed every 5 minutes | 80%, same bits | 80.1%, same bits | | Met at 7879f4c. At 2efc9e7, 88% with one kill in 7 minutes |
| `rack`, a node slowed to half | 85% in 120 s | about 96% after 44 s | | Met, at 2efc9e7 |
| A worker's memory | 3 GB | 2.1 GB | | Met, in the runs up to 0692e46 and at 95ce15e |

### Every run

"Whole" runs from the `TRAIN` statement to its last commit. "Steady" leaves out the first quarter of the iterations. The
commits changed from run to run, and so did the machines. A peak marked * was measured up to twenty minutes before or after its run,
and the others just before the cluster was started. The three runs of `quarter` at 0692e46 ran at the same time on different machines, with one gateway each.

| Workload | Commit | Seconds | Peak, GFLOP/s | Whole, samples/s | Share | Steady, samples/s | Share | Note |
|---|---|--:|--:|--:|--:|--:|--:|---|
| rack | 3d3b9e9 | 253 | 3,457* | 485 | 31.6% | 563 | 36.7% | |
| rack | 3dbeb96 | 111 | 3,457* | 369 | 24.0% | 474 | 30.9% | Five iterations on a tiny table, for a trace |
| rack | 3bdf2b6 | 405 | 3,545 | 506 | 32.1% | 570 | 36.2% | |
| rack | afe7b11 | 310 | 3,545* | 502 | 31.9% | 570 | 36.2% | |
| rack | 7879f4c | 429 | 3,550 | 611 | 38.7% | 677 | 42.9% | Fingerprint d0f16dbdd1c9eff3 |
| rack | 7879f4c | 536 | 3,550* | 490 | 31.0% | 590 | 37.4% | Two nodes killed, 270 s apart. The same fingerprint |
| rack | 0692e46 | 492 | 3,368 | 583 | 39.0% | 645 | 43.1% | Other machines, one gateway |
| rack | 0692e46 | 548 | 3,480 | 554 | 35.8% | 579 | 37.4% | One gateway, 250 MB a worker. One node shared its core with a busy loop for 330 s |
| rack | 0692e46 | 430 | 3,373 | 419 | 27.9% | 484 | 32.3% | Adam, 250 MB a worker, one gateway of one core. The planner chose its slower mode for scarce memory, though nodes then held only 0.6 GB; [it no longer does](short-of-memory.md) |
| rack | 6083aae, a draft | 243 | 5,012 | 942 | 42.3% | 985 | 44.2% | Quiet machines, one gateway, 250 MB a worker |
| rack | ecb9303 | 305 | 4,429 | 753 | 38.3% | 862 | 43.8% | A kernel was compiled again in the first iteration, which cost 17 s |
| rack | 2efc9e7 | 361 | 4,014 | 749 | 42.0% | 819 | 45.9% | The same machines. Fingerprint d52fb15e25b4b7cf |
| rack | 2efc9e7 | 409 | 4,014* | 662 | 37.1% | 736 | 41.3% | One node killed. The same fingerprint |
| rack | 517acff | 363 | 4,247 | 700 | 37.1% | 782 | 41.4% | Other machines |
| quarter | 3bdf2b6 | 308 | 13,592* | 372 | 24.6% | 434 | 28.7% | The table lay unevenly |
| quarter | afe7b11 | 306 | 13,592 | 428 | 28.3% | 488 | 32.3% | |
| quarter | 0692e46 | 484 | 13,963 | 406 | 26.2% | 497 | 32.0% | |
| quarter | 0692e46 | 495 | 14,004 | 463 | 29.8% | 534 | 34.3% | |
| quarter | 0692e46 | 480 | 14,421 | 444 | 27.7% | 494 | 30.8% | |
| quarter | 6083aae, a draft | 339 | 19,059 | 773 | 36.5% | 834 | 39.4% | Quiet machines, one gateway |
| quarter | 6083aae, a draft | 209 | 19,059* | 744 | 35.1% | 800 | 37.8% | The same machines, with shifting switched off |
| quarter | 6083aae, a draft | 121 | 19,059* | 676 | 31.9% | 845 | 39.9% | The same machines, just restarted, for a trace |
| quarter | 5096d4a | 284 | 15,870 | 375 | 21.3% | 530 | 30.0% | Set A, first turn |
| quarter | 2efc9e7 | 244 | 15,239 | 402 | 23.8% | 578 | 34.1% | Set B, first turn |
| quarter | 5096d4a | 251 | 15,029 | 359 | 21.5% | 522 | 31.3% | Set C, first turn |
| quarter | 5096d4a | 255 | 15,527 | 547 | 31.7% | 585 | 33.9% | Set B, second turn |
| quarter | 2efc9e7 | 251 | 15,189 | 587 | 34.8% | 644 | 38.2% | Set C, second turn |
| full | 8c953d3 | 444 | 58,222 | 333 | 20.6% | 391 | 24.2% | Fingerprint 195c0bae1c4dc7c9 |
| full | 8c953d3 | 468 | 58,222* | 315 | 19.5% | 407 | 25.2% | One node killed, other micro-batches, the model read meanwhile. The same fingerprint |
| full | f6c49cc | 484 | 56,741 | 237 | 15.0% | 335 | 21.3% | With the change of c35f956. A node fell silent for 6 s, which cost 100 s |
| full | 2efc9e7 | 332 | 62,231 | 444 | 25.7% | 482 | 27.9% | Commits about 51 s apart |
| full | 2efc9e7 | 137 | 61,400* | 420 | 24.6% | 499 | 29.3% | Micro-batches of 128 rows instead of 64, with aggregates meanwhile |

Sets A to C were meant as three pairs of 5096d4a (*old*) against 2efc9e7 (*new*), each on its own 100 machines. They show less than that.
In the first turn all three jobs opened further attempts and lost 54 to 76 s, for a reason that we do not know, as their logs were
overwritten. And the figures of set A's second turn (2efc9e7, one attempt, 256 s) were lost with the machines. The steady rates of the two whole pairs differ by -1% and
+23%; within each turn, on different machines, the new program's were 9 to 11% higher.

In ecb9303 and 2efc9e7 the compiler made the product kernel 2 to 4 times slower in a few processes of a hundred (mended in 71a8a83). We saw no
such node in these runs, but did not look at every one.

The slowed node at 2efc9e7 shared its core with a busy loop for 200 s. That run's report was lost too, so its figure comes from the times in the
driver's log: the third shift came 44 s after the loop began, and iterations then took 10.4 s, against 10.0 s after it had ended.
At 0692e46, before tiles shifted, the same trial reached 95% only after 126 s, and so missed the target by 6 s.

Two earlier runs of `rack` at 1f69264, of four iterations each, took 14 to 19 s an iteration. Why the run of `full` at f6c49cc was
worse than those before it, even in its steady part, with the mean node 13% slower, we did not find out. Until then, the first periodic commit of `full` came about two
minutes after version 0, not within one.

PyTorch 1.13 on the 25 machines of `rack` at 7879f4c (peak 3,523), steady, with no checkpoints and no data to read; one run each of the
[script](../testing/bench/src/main/resources/dev/weft/bench/peers/pytorch.py) that `weft bench desk --peers` uses, started on every machine as its header describes:

| | Samples/s | Share |
|---|--:|--:|
| Pipeline, 5 replicas of 5 stages | 356 | 22.7% |
| Pipeline, 2 replicas of 10 stages | 341 | 21.7% |
| Sharded, as in ZeRO-3 | 166 | 10.6% |

### Where the time goes

Seconds an iteration, from `EXPLAIN ANALYZE`, after the shares had been evened out:

| | Mean node: products | packing and element-wise | links | busy in all | Slowest node, on average | Iteration |
|---|--:|--:|--:|--:|--:|--:|
| rack, 7879f4c | 6.1 | 0.3 | 3.2 | 9.6 | | 12.2 |
| quarter, afe7b11 | 5.9 | 0.2 | 3.4 | 9.5 | 13.6 | 15.9 |
| full, 8c953d3 | 6.2 | 0.2 | 3.4 | 9.8 | 15.9 | 19.8 |
| full, 8c953d3, micro-batches of 128 | 6.1 | 0.2 | 3.3 | 9.6 | 13.8 | 18.9 |

The mean node does the same at every size, and would give about 53%. What grows with the cluster is the wait for
[whichever node is slowest at the moment](slow-nodes.md), and at 400 nodes a micro-batch's round trip through
the [chains of partial sums](chained-sums.md): the way back alone took 3.3 s with micro-batches of 128 rows.
At 2efc9e7 products took 5.1, 5.6 and 5.9 s at the three sizes, and iterations 10.3, 12.8 and 17.0 s.
In that run of 400 the driver found, before each iteration, that some node had drifted to 15 to 18 s, and evened the shares out to
13.5 to 14.6 s; by the next iteration another had drifted. Work would have to move within an iteration to do better.

The first, second and fourth of these figures come from the runs above up to 0692e46; from which of them was not recorded.

| Also measured | |
|---|---|
| Bytes at the sockets | 2 to 6% below the prediction; 98 GB an iteration for `full` |
| A worker's peak resident memory | 1.7 to 2.1 GB, on `rack` |
| Sampling | 7 to 8 s for 1 GB a worker at ecb9303, and 5 to 7 s for 250 MB. Before 95137dd, 19 to 23 s and 7 to 15 s |
| From a kill to the next attempt | 1 to 4 s, on `rack` and `full`. The work since the last commit is then done again |
| Reading `full` while it trained, at 8c953d3 | One block in 1.2 s; the norm of a layer of 600 million weights in 3.7 s |

### A source larger than memory

Four workers and a gateway of two cores. The table has 23.4 million rows: 6 GB a worker, or 18 to 19 GB on each disk with
its three copies. The model has 60 million parameters, 15 million a worker, and an iteration takes 6 to 7 s. The disks read
2 to 4 GB/s, so scans were bound by the processor; a slower disk would widen the gap.

    weft bench rack --server URL --workers 4 --width 2440 --megabytes 6000 --seed 7 --iterations 6

| Seconds, every run | Reading every vector, before 95137dd | [By stored hashes](feed.md#drawing-rows-without-reading-them), 95137dd to 95ce15e |
|---|--:|--:|
| Sampling for the first 6 iterations, while version 0 is made and saved | 26.4, 24.0 | 10.1, 12.2 |
| That `TRAIN`, whole | 73.5, 75.6 | 52.3, 64.3 |
| Sampling for one more iteration, while the weights are loaded | 25.7, 22.7, 21.9 | 9.3, 7.9, 6.6 |
| Sampling 550,000 or 570,000 rows, the most that a job starts with here | | 14.9, 15.8 |
| The part that grows with the source: all hashes, and no vectors (`training_batch`; 12 runs) | | 2.2 to 4.4 |
| Generating and storing the table | 257 | 273 |
| `CREATE MODEL`, which reads every value once | 44.6, 49.8 | 42.3, 50.0, 45.3 |
| A worker's peak resident memory, GB | 1.7 to 1.9 | 1.8 to 2.1 |

All four runs of six iterations ended with the fingerprint c6941ba0b36af8d7. The second in the left column is the newer
program on the older files. The part that grows reads 240 MB of a worker's 6 GB, much of it cached in these runs. In proportion, 100 GB a worker would
take 40 to 70 s, against about 400 s before; that size was not run.

A later sampling is paid for in full when the nodes have no idle time: in a run of 100 iterations of 1.8 s (95137dd to 95ce15e; its command was not kept), the second
spool, of 320,000 rows, took 14.7 s in the background, and delayed two iterations by 11 s in all.

### Analysts

`weft bench analysts --server G1,G2,G3 --model nightly --train --seconds 125` on `rack` at 2efc9e7: 300 clients, 5 queries a second, no
errors, and every answer checked and right. One run; milliseconds, p50 / p99 / worst:

| | Without training | While training | Ratio of p99 |
|---|--:|--:|--:|
| Lookups | 60 / 946 / 956 | 41 / 719 / 739 | 0.8 |
| of which not in the burst of 100 | 56 / 191 / 620 | 39 / 116 / 529 | 0.6 |
| Scans and joins | 355 / 1,695 / 1,695 | 649 / 2,026 / 2,026 | 1.2 |
| Model reads and scoring | 127 / 545 / 545 | 218 / 859 / 859 | 1.6 |

Training kept 84% of its speed. The lookups' p99 is that of the burst, which the gateways' processors limit; the phase without
training comes first, when they are colder. At f6c49cc, before [tasks left HTTP](tasks-without-http.md), it was 933 and 1,135 ms, which missed the target of 1 s, and training kept 94%.

The same command without `--train`, at 517acff, beside a running job, with a worker and then a gateway killed and restarted: no wrong answer
among 789 statements. The worker's death failed none. The gateway's failed 45, whose clients lost their connection to it, and each succeeded on
another gateway: in the median 1.2 s after it was due, and at worst 4.6 s. The p50 was 82 ms for lookups, 640 for scans and 391 for the model. With errors counted as
infinite, so is the p99 of the first two; the slowest statement that did not fail was an append, at 9.5 s. At f6c49cc the same faults failed 56 of 857
statements, and scans that were under way took up to 48 s.

`--find-rate` on `rack` at f6c49cc, 15 s at each rate and with no burst: the lookups' p99 was 0.5 s at 40 queries a second and 4.4 s at 80. Scans fall
behind sooner: their median was 0.9 s at 20 and 21 s at 40, as they queue for their share of the training nodes. That was not repeated on
real machines. On one machine the highest rate has since [gone from 80 to 120](tasks-without-http.md#figures) (5096d4a, and a build shortly before 8b4b8f5).

`--aggregate` over 98 million rows on 400 training workers, at 2efc9e7, took a median of 0.63 s against a target of 1 s: 2.8 s the
first time, and then nine times 0.53 to 0.75 s. At f6c49cc the median was 1.27 s.
