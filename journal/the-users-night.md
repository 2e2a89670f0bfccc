# The user's own night

## The questions

`target` is the cluster that Weft is designed for: 400 nodes of four cores and 16 GB, and six billion parameters. No smaller cluster can answer these, since the round trip, the slowest node and the judging all grow with the nodes and the width.

1. How many rows does a night learn from, with a holdout and otherwise the defaults? Muon, the average and bins have never run above a width of 4,096.
2. What do 300 analysts wait meanwhile, with an append each second, a node that pauses and one that is killed? We aim to keep 80% of the speed, with a p99 of lookups under 100 ms.
3. Does SGD reach 4,500 samples a second? The simulator says 4,300.

`testing/bench/users-night.sh` runs and saves all of it, and was rehearsed on three local nodes.

## The run

It ran once, on 1a0d90f7 with the seed 4601. There were 200 virtual machines of eight Zen 5 cores with VNNI, with two nodes on each, and three more for the gateways. Ten machines' 8-bit peaks were 4.1 to 6.4 trillion operations a second, and 5.2 in the mean.
The table had 98 million rows, or 100 GB. **That is a 400th of the user's 40 TB,** so the run says nothing of the time that sampling takes there.

We lost the client's files: they were too large to copy, and the cluster was gone before we noticed. The figures are from what the commands printed, and from the nodes' logs. So `journal/runs` has no record of it.

| Samples a second | Iterations | Steady | Whole statement | Aim |
|---|--:|--:|--:|---|
| SGD, for 80 s, as the cluster's first large job | 21 | 2,541 | 2,007 | 4,500: **missed** |
| The defaults with a holdout, for 240 s | 86 | 3,300 | 2,412 | |
| The same, with analysts, appends, a sick node and a kill | 53 | 3,030 and 3,410, outside the faults | 1,247 | 80%: **missed**, with 62% of the iterations and 52% of the whole rate |

"Steady" is iterations 21 to 85 in the second row, and 89 to 99 and 116 to 136 in the third. The whole statements include 45 and 99 s of judging.
No worker was ever above 3.3 GB resident, and no healthy node was blamed. The iterations that the kill undid had the same losses the second time, to the four digits that were printed.

**What it learns.** The defaults took the loss from 2.773 to 0.227 in 16 iterations. It rose to 0.48 by iteration 23, and then fell again. The held-out loss was 0.204 after 86 iterations, and 0.198 after 139. SGD had 2.69 after 21.
The task is easy, so this shows that the recipe is stable at this width, and not how good it is.

**A night of eight hours** learns from 95 million rows at the steady rate. A check of the held-out rows is due every 100 iterations, and the one on healthy, idle nodes took 42 s. If training stood still for all of each, it would be 81 million.
We did not see a check beside healthy training. Sampling a large source comes on top.

### What the analysts waited

All 1,660 answers were right, and no statement failed.

| Milliseconds | Statements | Median | p99 |
|---|--:|--:|--:|
| Lookups | 981 | 25 | 156: **missed** |
| Lookups in two bursts of 100 | 200 | 296 | 977 |
| Scans and joins | 180 | 316 | 1,413 |
| Reads of the large model, and scorings with a small one | 59 | 299 | 879 |
| Appends | 240 | 370 | 802 |

All lookups together had a p99 of 886 ms. The 300 clients shared four cores, and we do not know how much of a burst's wait was theirs.

### What the faults cost

| After the node began to pause | |
|--:|---|
| 4 s | The check of version 100 begins |
| 10 s | The judge finds the node sick. Iterations take 8 to 11 s |
| About 35 s | Iteration 108, at which the job is to leave the node, is done. Its commit waits for the check |
| 51 s | The check ends, and the next attempt opens |
| 90 s | Another node is killed. The next attempt opens 1 s later, from version 108 |
| About 130 s | The eleven lost iterations have been computed again |

So each fault cost about 40 s. That is a third of four minutes together, and ten such faults would be 1.4% of a night. But training was not back within 30 s of the sickness, as it should be.

A check dealt its files to sick nodes too. One version took 33 s while the node paused, and 22 s when it had stopped, though its weights were then cached. Checks now keep off sick nodes, which has only a unit test.
That would not have saved this run, whose check began before the verdict. A commit that need not wait for an earlier check would; it is not built, since early stopping decides on each version in order.

### Where the time goes

| Seconds an iteration | Arithmetic | Links | The slowest node | The round trip | In all |
|---|--:|--:|--:|--:|--:|
| SGD, measured | 0.45 | 0.21 | 0.77 | 1.76 | 3.22 |
| SGD, simulated | 0.50 | 0.29 | 0.44 | 0.69 | 1.91 |
| The defaults, measured | | | | | 2.48 |
| The defaults, simulated | 0.56 | 0.29 | 0.46 | 0.75 | 2.06 |
| The same on a network of 10 Gbit/s | 0.54 | 0.06 | 0.15 | 0.27 | 1.02 |

- **The nodes mostly wait.** The defaults take 3.7 times [the roofline](sums-in-any-order.md#the-roofline-of-target) of 0.67 s, and reach 11% of the 8-bit peak. Four times the cores of `full` give 2.2 times its steady rate.
- **SGD's minute was not steady.** It does less than Muon, and yet was slower. It ran first, on new processes and links, shifted its shares in seven of 21 iterations, and met the store's balancing of the new table, which moved about 290 groups. We cannot tell these apart. It should have run last.
- **Shares do not settle.** They shifted 19 times in 86 iterations, mostly for a promised 0.15 to 0.5 s. Stretches of nine iterations with one shift took 20.0 s, and those of three 7.3 s. So a shift, with the unevenness that caused it, costs about 1 s, or 8% in all.
  The slowest of 400 nodes is often only unlucky. We did not try a higher threshold.
- **On an ordinary network** the simulator gives 8,000 samples a second. It was a fifth too hopeful here, which leaves about 6,700. That column has `--gigabits 10 --byte-nanos 1.5 --message-micros 30 --latency-micros 200`.

## The run on format 5

**The question: after this round's changes, how many rows does the user's own cluster learn from, and what do a check, the end, a kill and 300 analysts cost there?**
The simulator was fitted to the earlier runs, so it cannot judge itself, and the witnesses' panel, the kept pieces of a scan and the pass in the executor have never met 400 nodes.
It runs once: four minutes alone, and four beside the analysts, with a kill in the second half. The machines are as before, two nodes on each of 200 with eight cores, so that the figures compare.
