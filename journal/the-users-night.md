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

It ran 17db601a7 with the seed 7504, on **Zen 4** machines with VNNI, as had [the release's slow run](where-the-time-goes.md#the-run). The gateways had four cores. The first run above had Zen 5, so only the middle column compares, and that ran on another day.
We did not record how much time the hosts withheld. A third job of 100 s followed, for a check of held-out rows. [The rows of `system.iterations`](runs/target-on-format-5.csv.gz) are kept.

| | Zen 5, 1a0d90f7 | Zen 4, 45dc9e81 | **Zen 4, now** | Target |
|---|--:|--:|--:|--:|
| Steady rows a second, alone | 3,300 | 1,400 | **2,160** (iterations 21 to 50; 2,060 from the third) | 6,600: **missed** |
| The whole statement | 2,412 | 1,005 | 1,385 | |
| Steady beside analysts, outside faults | 3,030 to 3,410 | | 2,115, or 98%; 1,930, or 89%, with the slow iterations around the faults | 90% |
| The whole statement, with a sick node and a kill | 1,247 | | 981 | |
| Training time that a check costs | Up to 42 s | | About 6 s, in a pass of 35 s | 2 s: **missed** |
| From the last iteration's commit to the end | 45 and 99 s | | 41 and 95 s | 10 s: **missed** |
| A kill, with three repeated iterations | 40 s, with eleven | | About 22 s | 15 s: **missed** |
| Lookups' median and p99, ms | 31, 886 | 29, 131 | 25, 228; outside bursts 111 | 100: **missed** |
| Attempts without a fault of ours | None | Nine in 600 s | One in 650 s, and a second was under way | |

All 1,672 answers were right, and no statement failed. The repeated iterations that we saw twice had the same losses, to the four digits that were printed. The held-out loss was 0.211 after 50 iterations and 0.197 after 92.
The check's cost is what the eight iterations beside it took over 4.08 s each, which the two before it had taken: 38.7 s for 32.6. That is one check, among iterations that vary by a second.
The kill came three iterations after a commit, so it was a cheap one. In the mean it would repeat 30 s more.

**An iteration took 3.97 s:** 1.05 of arithmetic, 0.37 of links, 1.84 for the slowest node and 0.70 for the round trip. So the round trip has shrunk from 2.7 s with its shifts, and no tile was shifted, but the wait for the slowest node is as long as it was.

- **One machine was the busiest in 35 of 48 iterations, and it was never relieved,** though 28 spares stood idle. Its nodes served their links for 2 s, where the mean node took 0.37. It has two nodes, and others were nearly as slow, so relieving any one node promises 2%, and the rule wants 15%.
  We ranked the nodes by iterations 3 to 20, and took the busiest of the rest in 21 to 50. Without the worst 1, 2, 4, 16 and 28, its 3.09 s become 3.02, 2.95, 2.75, 2.64 and 2.48. So relieving many at once could gain a sixth of an iteration, if the spares were good. That is not built.
- **The second night's end made three passes in a row:** the new version, the published one, and the new one again. A job of four minutes had not scored the published one ahead.
- **A cold job's first iteration ended 46 s after `TRAIN`,** of which planning took 12 and the scan 20. Warm jobs took 28 s.
- **Leaving a sick node cost about 20 s,** for the save during which training stands.
- **The leader lost its lead while it coordinated the table's `CREATE TABLE AS`** on 400 nodes. The statement succeeded. Late answers to its reads then [filled its log with errors](bugs/late-answers-failed-on-a-former-leader.md).
