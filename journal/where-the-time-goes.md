# Where the time goes

## The questions

Only the user's own cluster, 400 nodes of four cores with six billion parameters, can answer these. Its one earlier run [lost its records](the-users-night.md#the-run), and the tails grow with the nodes.

1. In each phase of a night, when have half of the nodes finished, when nine tenths, and when the last?
2. Until then, do they compute, send, wait for a disk, or wait for each other?
3. Are the last ones the same each time, and are they slower, given more, or only late to start?

## The run

It ran once, on 45dc9e81 with the seed 4601: the model of `testing/bench/users-night.sh`, with a holdout and otherwise the defaults, on 100 GB. Two hundred virtual machines of eight **Zen 4** cores with VNNI held two nodes each, and three more the gateways.
`TRAIN ... TO VERSION 125` was sent, and 300 analysts joined for 90 s. `testing/bench/watch-machine.py` read each machine four times a second. [The rows of `system.iterations`](runs/target-on-busy-hosts.parquet) are kept.

**These hosts were busy, and the job handled that badly.** They withheld 10% of the machines' processor time: 4 to 19% on most machines, 38% on the worst, and over half on some for seconds. The [earlier run](the-users-night.md), on quieter Zen 5 hosts, took 2.5 s an iteration.
We had allowed ten minutes, in which the job made 74 iterations in ten attempts, and stopped there. **So no check of the held-out rows was reached, and the end was not either.** The earlier run has those, at 42 s and 45 to 99 s, without their tails.

**It took 603 s, and the limit is 58 s.** That is 1,005 rows a second. An iteration is 295 trillion operations. The best of 40 machines did 360 billion a second on each core with oneDNN alone, which gives 0.51 s, and
[its bytes and messages](sums-in-any-order.md#the-roofline-of-target) cost 0.26 s. Reading the source once takes 1.3 s at 200 MB/s. That peak was measured while the job still ran, so the true limit is somewhat lower.

Times are in seconds from the phase's start. The shares are of all workers' cores until nine tenths had finished, as the kernel counts them. *Kernel* is sockets and files, with the machines' tunnels. No phase waited for a disk for more than 0.3%. The saves' 91 s are what the other rows leave.

| Phase | Of the 603 s | Limit | Half, 90% and the last node | Program, kernel, withheld, idle | Idle for | Why the last were last |
|---|--:|--:|---|---|---|---|
| Planning, until the attempt that trained | 21 | 0 | One gateway | Not split | The gateway. Planning took 11 s, and was repeated by a new leader | The leader's host withheld 54% of its time, and it lost the lead |
| The scan | 17 | 1.3 | 4.8, 5.2, 7.8 | 21, 17, 14, 48% | Tasks to arrive. Sealing the spool then took 9 s, beside the first save | Slower machines: 48% withheld, against 12%. Over half of the program's time was the JIT |
| The first iteration, after the scan | 24 | 0.77 | 24, 26, 28 | 9, 5, 10, 76% | The layer before, whose code and links were cold | Waiting for others: only 100 to 180 nodes had work at a time |
| Each later iteration: 5.9 s in the mean, 3.4 at best | 450 | 0.77 | Busy for 1.3, 1.8, 3.2. A traced one ended at 6.0, 6.4, 6.7 | 18, 9, 12, 62% | The busiest node, 1.8 s; the round trip and shifts, 2.7 s | Slower machines, and other ones each time: 44 of them in 69 iterations |
| A save of 73 GB, when an attempt ends; two clear cases | 91 | 0.6 | 4.8, 8.5, 14.0 and 3.8, 5.8, 10.5 | 7, 11, 13, 68% | The last copies. **Training stands meanwhile** | Slower machines: 26% withheld against 12%, and 16 against 10. At most a third were last twice in a row |

| Single requests beside the job, in ms | Count | Typical | Slowest 1% |
|---|--:|--:|--:|
| Lookups, with a burst of 100 | 471 | 29 | 131 |
| Scans and joins | 72 | 372 | 2,871 |
| Reads of the model, and scorings | 26 | 377 | 873 |
| Appends | 90 | 380 | 1,748 |

All 659 answers were right.

## What it shows

**The nodes mostly wait, so the coordination must change.** The mean node computed for 0.97 s of an iteration and served its links for 0.41, which is under twice the limit. The other 4.5 s were waiting.

- **The busiest node of an iteration is slow in its links, and hardly has more to do.** It had 14% more operations and 12% more bytes than the mean, and took 1.48 s for its arithmetic and 1.74 s for its links. Threads that send and receive ran for 18 s a node, and waited for a core for 58 s.
  In a stretch of thirteen iterations, the twelve machines that were busiest once had 19% of their time withheld, against 11%.
- **Slowness lasts seconds, and every cure takes longer.** Shares shifted 29 times, each time promised 2.0 to 2.4 s after the first two, and never reached that. Nodes were judged sick for 15 to 25 s.
- **Leaving a node out cost more than it gained.** The logs show seven attempts that were ended on purpose, five for a node that was far slower and two for a sick one. Each stood for 10 to 14 s for its save, and its first iteration was up to 6 s longer. The iterations after it were no faster.
  Two sick nodes were well again before their attempt had closed, and two others a few seconds after.
- **A save is about twenty times its limit,** and two fifths of it are the tail. Each copy has one route, and waits for a slow receiver.
- **Planning on the leader is exposed to its host.** Nothing of it was kept for the next one.

So a design must be judged on uneven machines too, whose slow ones change every few seconds. Work that needs no weight has to move within an iteration, a node should be left out only if that has paid before, and training should not stand for the save that precedes it.

**Wrong guesses.** We expected five minutes, from the earlier run, and so lost the check. We also expected the disks to show in the saves. They were busy for 3% of the time.

## A hundred machines, after the turns and the grids

Every gain of [the turns and lined-up grids](turns-and-grids.md) is simulated, and one machine has neither slow links nor a hundred nodes' tails. `quarter` is the smallest workload that gets such grids with the user's share of weights on each node. So we ask of 100 machines of four cores:

1. How many rows a second does this build train, against 45dc9e81 in turn on the same machines?
2. Where does its iteration wait now?
3. What do a check of held-out rows, a kill and the job's end cost there, and are the bits the same after the kill?

### The runs

The build was 30a9bfa6, and the machines were virtual ones with four **Zen 5** cores, with three dedicated gateways beside them. Each run was `weft bench quarter --optimizer muon --seconds 240 --explain` with the seed 7102, on 10 GB and on nodes that had just started.
They ran in this order. We did not measure the machines' peak again.

| Build | Rows a second, steady | Whole | Seconds of arithmetic, links, the slowest node and the round trip | The first two iterations, s |
|---|--:|--:|---|--:|
| New | 5,558 | 4,650 | 0.52, 0.24, 0.46, 0.24 | 31 |
| 45dc9e81 | 4,855 | 4,304 | 0.51, 0.23, 0.43, 0.50 | 9 |
| New | 4,773 | 3,953 | 0.54, 0.26, 0.68, 0.25 | 25 |
| 45dc9e81 | 4,420 | 3,999 | 0.51, 0.25, 0.50, 0.59 | 9 |
| New | 4,980 | 4,337 | 0.53, 0.24, 0.57, 0.30 | 32 |
| 45dc9e81 | 3,672 | 3,281 | 0.54, 0.28, 0.60, 0.71 | 12 |

**The median is 1.13 times the release's, and the target of 8,000 is missed by far.** The ranges overlap, and the hosts seemed to get busier. The simulator had promised 1.19 times, without the gains within a node. The limit is 0.27 s of products, at the 270 trillion operations a second
that such machines had before, and the 0.24 s that a node's 130 MB cost it on these links. So an iteration of 1.47 to 1.72 s is three times its limit.

| Phase of the new build | Seconds | Half, 90% and the last node | Why the last were last |
|---|--:|---|---|
| The scans | 5 to 8 | Not measured | |
| The first two iterations | 25 to 32 | Not measured. The mean node computed for 1.8 s in the first, against the release's 0.7 | Waiting for the layer after, which was compiling |
| Each later iteration | 1.47 to 1.72 | Busy for 0.80, 0.97 and 1.26 to 1.47 | A slower machine. It sent 54 MB against a mean of 65, but its links took 0.6 to 0.8 s against 0.25 |
| A check, beside training | 13 to 17, of which training lost about 4 | Not measured | Its float32 sums, we think |
| From the last commit to the end | 14 | Not measured | One pass over the held-out rows |

In the later iterations the mean node computed for 33% of the time, served its links for 15%, and waited for the rest. On the critical path, 1.1 s were spent behind a node's other work, 0.3 to 0.4 on the wire, 0.1 waiting to be sent, and 0.1 in the path's own work.
No analysts ran, and no node's disk was watched.

- **The round trip has halved, and the slowest node has eaten half of that.** It sheds only a sixth of its bytes, though its links are three times as dear. And it now stays: one machine was the busiest in 26 to 35 of about 120 iterations, where the release's worst was in 7 to 12. Four spares stood idle meanwhile.
- **A node's own work has not shrunk.** Arithmetic and links take 0.77 to 0.79 s on 96 nodes, against 0.74 to 0.82 on 100, and the target is 0.55. Of a node's core-seconds, products with their fused formulas took 1.85, other formulas 0.23, packing 0.05 and the wire's code 0.34. The release had 1.72, 0.28, 0.09 and 0.41.
  So [the gains in the kernels](round-once.md) do not show here, and products are what is left to speed up.
- **A cold job starts 20 s later than the release's.** [Muon's integer kernels](muon-on-tiles.md) are not in the warm-up. On one machine, the first matrix took 3.2 s in place of 0.09, and a pipeline's layers pay that in turn.
  Adding them to the warm-up cured that, but took it from 17 to 22 s of a processor at every start of every node, so we did not keep it. All nodes should compile them at once, when an attempt that needs them opens.
- **A kill kept the bits, and cost a minute.** In a further run, a worker was killed in iteration 44, and a spare took its place within 0.7 s. Version 123 had the fingerprint of the quiet run. But 24 iterations were repeated, since the last commit was that old, and the first two took 11 s longer.
- **A check no longer loads the version.** A last run had a holdout of 1%, a check every 20 iterations, and 62 iterations. Its last version followed two iterations after a check. Scoring it took 14 s, against the release's 22 in an earlier run. We first wrote that it was not scored in the executor, which was [most likely a misread log](starts-and-ends.md#the-end-that-seemed-to-leave-the-executor).

**Wrong guess.** We expected the fused kernels and the cheaper code to take a tenth or more off a node's work, as the profiles on one machine had suggested.
