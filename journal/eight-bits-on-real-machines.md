# 8-bit training on real machines

## The questions

One machine cannot answer these, since a byte between its processes costs a fortieth of one between these machines.

1. How much faster than 19a2af73 in mixed precision are `quarter` and 25 nodes of four cores, and which loss is then the largest? The simulator says twice.
2. On `quarter`, do the bits outlive a kill, and does the job get past a sick node within 30 s?

The smallest cluster that answers them is 13 machines of eight cores for the workers, and one for three dedicated gateways.

## Speed

Each run trained for four minutes on a fresh cluster and table, new and old in turn, with the seeds 3911 to 3913. `rack` had 14 machines of its own. All were Zen 5. The new build, 785a5d5, was a draft of
"Compare links by their whole time" (ee451f95), and was not kept. Nodes that share a machine have cheap links between them, which flatters both builds beside the earlier runs. Each peak was measured on one machine, and multiplied.

| Samples a second, whole statement | 19a2af73, mixed | int8 | Times | Target |
|---|---|---|---|---|
| `quarter` | 900, 854, 872 | 1,944, 1,957, 1,832 | 2.16, 2.29, 2.10 | 2.1: met, the last only just |
| `rack`, four cores a node | 4,086, 3,958, 3,578 | 7,047, 7,215, 7,146 | 1.72, 1.82, 2.00 | 2.1: **missed** |
| `quarter` on Zen 3, for 150 s, an earlier draft | 455 | 692 | 1.52 | None |

| Seconds of the second run's iteration | Arithmetic | Links | Slowest node | Round trip |
|---|---|---|---|---|
| `quarter`, old and new | 5.56, 1.84 | 1.27, 0.79 | 1.64, 0.89 | 0.13, 0.29 |
| `rack` | 1.30, 0.49 | 0.29, 0.21 | 0.35, 0.19 | 0.06, 0.17 |

On `rack`, arithmetic gained only 2.6 times and links 1.35, and the round trip is no longer hidden. We have not traced those. `full` and `thousand` have only been [simulated](sums-in-any-order.md).

`desk` is compared with 19a2af73 in float32, also in turn:

| | 19a2af73 | int8 | Times | Target |
|---|---|---|---|---|
| Zen 5, for 60 s, beside other work | 3,076, 2,790, 3,073 | 7,869, 6,015, 6,198 | 2.56, 2.16, 2.02 | 2.5: **missed** in two of three |
| The same against DDP in bfloat16 | 4,371, 4,575, 3,827 | | 1.80, 1.31, 1.62 | 1.6: missed in one |
| Zen 3, for 120 s, alone | 1,846, 1,830, 2,119 | 3,147, 3,367, 3,290 | 1.70, 1.84, 1.55 | 1.7: missed in one |

## A sick node

`quarter` ran with a 101st node, beside 300 analysts and appends. That node then paused for 3 s of every 4. It was found and left out, no answer was wrong, and no kind of query's p99 grew by more than 1.46 times.
**But training fell to a third, because the judge blamed thirteen healthy links in three minutes,** and the job opened at least nine attempts. No run on one machine had shown that.
The probe took eight round trips off a megabyte's time, but only where a round trip was over 1 ms. So most nodes reported 0.0 ms, and any other stood out. Links are now compared by their whole time, at six times and not four,
and distance only excuses a node.

We then ran it again. Only the pausing node was blamed, and the job left it 5 s later. Training made 0.23 iterations a second in the healthy minute, and 0.23 in the minute that began 30 s after the onset. The p99 of lookups, scans, model reads and appends
was 0.45, 0.80, 1.07 and 0.79 times the healthy one, whose lookups were slow, at 441 ms. All 891 answers were right. Once well, the node joined the running attempt, and version 58 had the fingerprint of the quiet run on 100 nodes.
We did not slow a real link or disk, so the new limit for links is not shown to find one.

## A kill

`rack` repeated its second run, and one worker was killed and started again. The new attempt opened within a second, on 24 nodes, and the worker joined it after 31 s. Version 213 had the quiet run's fingerprint.
**But the statement took 311 s against 242, which is 78%, and the target is 95%.** The last commit was 42 iterations old, which alone is about 48 s. The job also shifted its shares five times after the rejoining one, so they have not quite settled.
A job that has seen no fault commits seldom, and that is what to change next.

## Real slow links and disks

One machine has neither, and never showed the false blame above. So twelve machines of two cores, and one for the gateways, are to answer these:

1. Is a node found whose link is a tenth as fast, or whose disk is slow, and are training and the analysts back within 30 s?
2. What does a job keep with a kill every five minutes, once it has learned to expect them, when its commits cross real links?
3. Does an hour of healthy load blame anybody?

They were Zen 4. `weft bench analysts --train --width 3072 --scale 0.3` measured the minute that began 30 s after each onset. A healthy link moved a megabyte in 7 ms. Each row is one run, and every answer was right.

| One node of twelve | Found after | Left after | Iterations a second, healthy and then | p99 over the healthy one: lookups, scans, the model, appends |
|---|--:|--:|---|---|
| A link of 100 Mbit/s | 16 s | 20 s | 2.22, **1.47** | 0.99, 1.00, 1.05, 1.03 |
| A disk of 10 operations and 5 MB a second | 10 s | 17 s | 2.22, 2.04 | 0.95, 1.04, 1.41, 0.94 |
| That link again, on other machines | 17 s | 22 s | 2.28, 2.37 | 1.08, 0.75, 0.25, 0.90 |
| Pauses of 3 s in every 4 | 11 s | 16 s | 2.28, 2.26 | 1.84, 0.95, 0.20, 1.63 |

In the first, iterations were at full speed again, but 55 of them were repeats: the job had waited 4 s for a commit, and then gone back half a minute. It now [waits longer while the commit moves](leaving-and-joining.md#who-decides).
The third row has that change but does not show it, since that job happened to commit every 8 s. Only `JobStateMachineTest` does.

**A kill every five minutes left 91%, and the target is 95%.** Those nodes trained eleven layers of 4,096 at batch 8,192 for 564 iterations: in 1,201 s quietly, and in 1,325 s with four kills. The fingerprints were equal.
Each new attempt opened within 0.3 s, and each worker, started again after 20 s, was back within 40 s of its kill. From one kill to the next the job gained 130 to 132 versions, where the quiet run gained 141, which is 93%.
The first kill cost more, since commits were then 54 s apart and not 14. A twelfth of the nodes for 38 s explains 1%.

Our first healthy hour never ran. We began it before the benchmark above had ended, so it deleted that one's appends, reported the gap as wrong answers, and stopped. We noticed an hour later.

**The second blamed nobody.** For 59 minutes, 503fb2a (a build of that evening, whose commit was not kept) trained in one attempt at 2.30 iterations a second, beside the analysts, an append a second, and the merger. All 21,443 answers were right.
That build has the short path: lookups took 5 ms in the median and 23 ms at the 99th percentile. In the first healthy minute above, on the same machines, they had taken 32 and 85 ms.

## Repair and balancing beside a job

Copying costs next to nothing between the processes of one machine. Does a job keep 90% of its speed over real links, while 24 nodes repair a lost disk, and while they are doubled? The same 24 machines answer that, with two nodes on each.

The nodes had one core each, and held a table of 26 GB in files of 135 MB. A job ran on 23 of them throughout, without analysts. One node was killed, and later 24 were added. Each row is one run, and the table's checksum was the same after both.

| The floor of the pace | Repair | The job kept | Balancing | The job kept | The fullest node over the mean, at rest |
|---|--:|--:|--:|--:|---|
| 32 MB/s | 36 s | 87% | 101 s | **84%** | 1.20 to 1.22 |
| 16 MB/s, which we kept | 55 s | 90% | 220 s | 96% | **1.28**, and 1.14 once the model was dropped |

Fifteen or so nodes gained bytes in the first repair. The speeds during repair rest on 10 and 19 iterations, so they are rough. The balancer does not move a model's pairs, and here those and its third copies were a sixth of all bytes.
