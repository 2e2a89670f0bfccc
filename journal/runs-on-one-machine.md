# Runs on one machine

This is the record of the benchmarks up to 19a2af73, as it stood in the manual. [Today's figures](../docs/benchmarks.md) are there.


The number is **goodput**: 6 x parameters x samples in committed versions, per second, as a share of what numpy's OpenBLAS does on
the same cores in the same run (*peak*, in GFLOP/s). *Whole* runs from the `TRAIN` statement to its last commit, with planning,
sampling and warm-up. *Steady* leaves out the first quarter. Rates are in samples a second.

Users' jobs [leave zeros out of their products](skipping-zeros.md), but skipped work earns no goodput. So `desk`, `rack`, `quarter` and `full` multiply the zeros too, unless a figure says
`--skip-zeros`. The benchmarks of other jobs, such as `freight` and `small`, compare times and run as users' jobs do.

The *peers* train the same network: *DDP* is PyTorch with the whole model in each process, *ZeRO-3* is PyTorch with the weights sharded, and *MLlib* is
Spark's. Each figure names the commit that was measured. Where that or the command line was not written down, the text says so.
Unless the text says otherwise, that commit is from before the fixes that followed ad0d0f4c, and [some of those cost speed](the-fixes.md#what-they-cost-in-speed).

```
taskset -c 0-7 ./weft bench desk --peers     # apt-get install python3-torch libopenblas0; Maven fetches Spark
./weft bench desk --trace desk.json          # for ui.perfetto.dev
./weft bench sql
taskset -c 0-7 ./weft bench freight          # joined tables with keys; apt-get install python3-torch libopenblas0-openmp
taskset -c 0-5 ./weft bench small            # jobs of a few seconds, beside one PyTorch process
./weft bench flights flights-3m.parquet      # from npm's vega-datasets; apt-get install python3-sklearn
```

## Real machines

`rack`, `quarter`, `full` and the analysts' load are in [Benchmarks on real machines](runs-on-real-machines.md).

A benchmark that is given `--results journal/runs` writes its commit, command, seed, machines and figures to a file in that folder.
`./weft bench report journal/runs` then makes [the page of recorded runs](runs/README.md) and its picture from those files, and a test fails if they are out of date.

Before you pay for machines, try your idea in the simulator. It runs the real planner, schedules and balancing on recorded speeds, and says where an
iteration's time would go. [The journal](pipeline-simulator.md) says how close it comes to real runs.

```
./weft bench simulate quarter --precision mixed
```

## One machine: `desk`

Eight one-core nodes, three of them gateways, train 42.5 M parameters (11 hidden layers of 2,048) with SGD at batch 4,096 for
240 s, on a table of 1 GB. The peers run afterwards on the same cores. They hold one batch in memory, save nothing, and only their
median iteration counts.

Both machines are virtual, with 32 cores that share physical ones with other work. *Xeon* has AVX-512, and its other 24 cores were
overloaded throughout. *EPYC* has AVX2 and ran nothing else, but its host did. On both, the same product ran up to 40% faster or slower
from one minute to the next, so **a difference under that between two runs shows nothing.**

The latest runs are in float32, and multiply ReLU's zeros like any other number. On the EPYC they are `taskset -c 0-7 ./weft bench desk --seed N --peers DDP` at acbd74b.
On the Xeon they add `--seconds 100 --megabytes 40`, and ran at d7ac12f, which is 3a16c8b before it was rebased.

| Machine | Seed | Peak | Whole | Steady | DDP | Whole over DDP |
|---|--:|--:|--:|--:|--:|--:|
| Xeon, AVX-512 | 1 | 975 | 3,215 | 3,731 | 3,272 | 0.98 |
| | 2 | 1,243 | 3,351 | 3,511 | 3,280 | 1.02 |
| | 3 | 1,238 | 3,334 | 3,585 | 3,269 | 1.02 |
| EPYC, AVX2 | 1 | 747 | 2,009 | 2,047 | 2,121 | 0.95 |
| | 2 | 761 | 2,094 | 2,201 | 2,154 | 0.97 |
| | 3 | 751 | 1,976 | 2,107 | 2,275 | 0.87 |

**The target, to match DDP, is met in two runs of three with AVX-512, and missed by 3 to 13% with AVX2.** There an iteration of 1.9 to 2.0 s has 0.15 s of links, and 0.13 to 0.21 s of waiting for the slowest core.
An earlier comparison, at 0584411, gave 0.59 to 0.74, but a second cluster had trained beside Weft and not beside DDP. In that one, mixed precision gained nothing, since links are cheap on one machine.

The runs below are older.

`taskset -c CORES ./weft bench desk --seed 1 --peers DDP` (once `DDP,MLLIB`), at d71ed1c:

| Run | Peak | Whole | Steady | DDP | Whole over DDP | MLlib | Whole over MLlib | Largest node |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Xeon 1 | 1,116 | 3,048 (69.7%) | 3,081 (70.5%) | 1,835 (42.0%) | 1.66 | 404 | 7.6 | 1.18 GB |
| Xeon 2 | 959 | 3,315 (88.2%) | 3,486 (92.8%) | 3,218 (85.7%) | 1.03 | | | 1.17 GB |
| Xeon 3 | 1,058 | 3,521 (84.9%) | 3,760 (90.7%) | 3,322 (80.1%) | 1.06 | | | 1.29 GB |
| EPYC 1 | 749 | 2,043 (69.6%) | 2,058 (70.1%) | 2,300 (78.3%) | 0.89 | | | 1.12 GB |
| EPYC 2 | 755 | 1,662 (56.2%) | 1,752 (59.2%) | 1,984 (67.1%) | 0.84 | | | 1.23 GB |
| EPYC 3 | 754 | 2,254 (76.3%) | 2,382 (80.6%) | 2,410 (81.6%) | 0.94 | | | 1.26 GB |

**The target, to match DDP and be 6 times MLlib, is about met on the Xeon and missed on the EPYC,** by 6 to 16% against DDP. Do not
believe the 1.66: DDP had a bad minute. Nor the shares above 80% on the Xeon: peak is measured for eight seconds, and there it met a busier host
than the training did. Two Xeon runs at a0b1420, just before and with the same kernels, gave 0.94 and 0.98 times DDP, and 6.3 times MLlib.
MLlib was not run again on the EPYC; against its earlier 508, these runs are 3.3 to 4.4 times.

Where an iteration of four of those runs went, in seconds on the mean node. *Packing* lays operands out for the product kernel, *elements* is element-wise
work, and *links* is sending and receiving. *Displaced* is time when some other thread had the core; that includes the link threads, so the two overlap.

| | Iteration | Products | Packing | Elements | Links | Displaced | Waiting | GFLOP/s in products |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Xeon 1 | 1.301 | 0.873 | 0.048 | 0.027 | 0.077 | 0.137 | 0.185 | 149 |
| Xeon 3 | 1.121 | 0.831 | 0.051 | 0.028 | 0.071 | 0.083 | 0.096 | 156 |
| EPYC 2 | 2.393 | 1.721 | 0.061 | 0.028 | 0.095 | 0.137 | 0.405 | 76 |
| EPYC 3 | 1.762 | 1.418 | 0.050 | 0.022 | 0.078 | 0.109 | 0.131 | 92 |

Waiting is for whichever core is slow in that iteration: the busiest node [does not wait](desk.md#is-the-waiting-ours). Starting and ending cost 3 to 4% of a run.

### Against the baseline

The tag `baseline` (c2c5b87) cannot run the benchmark, as its generator was not yet registered. So this is edbdd82, three commits
later, with the same trainer, planner and kernels. It ran in turn with the three EPYC runs above, on the same cores:
`taskset -c 0-7 ./weft bench desk --seed 1 --seconds 240`. The network has the same shape, but starts from another loss, so fingerprints cannot be compared.

| Pair | Baseline: peak | whole | steady | d71ed1c: peak | whole | steady | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 745 | 1,237 (42.3%) | 1,349 | 749 | 2,043 (69.6%) | 2,058 | 1.65 |
| 2 | 757 | 1,500 (50.6%) | 1,571 | 755 | 1,662 (56.2%) | 1,752 | 1.11 |
| 3 | 753 | 1,330 (45.0%) | 1,391 | 754 | 2,254 (76.3%) | 2,382 | 1.69 |

The medians are 2,043 and 1,330: 1.54 times the baseline.

Again at bc53d3c, with the same command, on another EPYC. Its host was busy during the first three runs, in each of which the cores waited for it for 65 to 139 s in all.

| Pair | Baseline: peak | whole | steady | bc53d3c: peak | whole | steady | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 762 | 971 (32.5%) | 978 | 603 | 1,323 (56.0%) | 1,402 | 1.36 |
| 2 | 557 | 938 (43.0%) | 1,064 | 650 | 1,773 (69.5%) | 2,015 | 1.89 |
| 3 | 768 | 1,530 (50.9%) | 1,540 | 676 | 2,053 (77.4%) | 2,198 | 1.34 |

The medians give 1.82, but that sets a disturbed run against a quiet one. **The one pair in which both were quiet gives 1.34 times the baseline.**

To see whether the last reorganisation of the code cost anything, c8ef25b and 50bb2ea ran in turn on an EPYC, with `taskset -c 0-7 ./weft bench desk --seed 1`.
Their fingerprints were the same in every run. We ran the second series because the first looked slower; together they show no difference beyond the noise.

| Further options | c8ef25b, whole | 50bb2ea, whole | Ratio of medians |
|---|---|---|--:|
| `--iterations 50` | 2,006; 2,035; 2,037 | 1,882; 2,149; 1,752 | 0.92 |
| `--iterations 30 --megabytes 40` | 1,380; 2,104; 1,941; 1,602; 1,601 | 1,588; 2,105; 2,107; 1,605; 1,652 | 1.03 |

### Other shapes

In float32, 93ebad7 and d7ac12f ran in turn on an EPYC with AVX2: `weft bench desk --seed 31 --seconds 60 --megabytes 40` and the options shown. The four shapes ran at once,
on eight cores each, which makes all of them slower than alone. The figures are samples a second over the whole statement.

| Options | 93ebad7 | d7ac12f | Ratio in each pair | Ratio of medians |
|---|---|---|---|--:|
| none | 1,136; 1,089; 1,132 | 1,182; 1,136; 1,176 | 1.04, 1.04, 1.04 | 1.04 |
| `--optimizer adam` | 1,103; 1,196; 1,132 | 1,144; 1,191; 1,104 | 1.04, 1.00, 0.98 | 1.01 |
| `--batch 512` | 666; 820; 741 | 789; 750; 769 | 1.18, 0.92, 1.04 | 1.04 |
| `--hidden 1009,4001,2003,3001,1511,2503,1013` | 1,193; 1,449; 1,460 | 1,379; 1,352; 1,484 | 1.16, 0.93, 1.02 | 0.95 |

No shape differs by more than the first release's own runs do. The host was busy during its first run.

The rest of this section is older. It comes from short runs of `./weft bench desk` on the Xeon, one after another on one cluster with a table of 40 MB. The code changed from 8cbe858 to c1c1f27 meanwhile,
and which run had which commit was not recorded. Each cell is a run's steady
rate, and in brackets the GFLOP/s inside its products, which shows how fast the machine was just then. Peak was 950 to 1,210.

| Options of `bench desk` | 15 s | 20 to 30 s | 60 s |
|---|--:|--:|--:|
| none | | 3,389 (149); 3,768 (155); 2,192 (117); 2,331 (106) | 3,436 (147); 2,265 (107) |
| `--commit-every 1000000` | | 3,688 (153) | 3,229 (142); 2,353 (108) |
| `--commit-every 1` | 3,551 (156) | 3,396 (153) | |
| `--optimizer adam` | 3,795 (156) | 3,760 (157) | |
| `--batch 512` | 1,841 (130) | 1,399 (106); 1,599 (112) | |
| `--width 1024`, a quarter of the parameters | 12,864 (156) | 7,394 (106) | |
| `--hidden` 11 primes from 1,531 to 2,503 | 3,761 (153) | 2,937 (134); 2,684 (127) | |
| `--geometry micro_batch=128` | 3,604 (154) | | |
| `--workers 2 --cores-per-node 4`, a new cluster, 1 GB | | | 3,289 (121) |

- At like machine speeds, a commit at every iteration costs 5 to 10%.
- Batch 512 is the weak shape, at 35 to 40% of peak: eight micro-batches cannot fill eight stages, and nodes waited 40% of the time.
  Smaller groups of rows (29194bc) cut that to 31% in [three rounds in turn](desk.md#a-small-batch), but two later runs waited 36 and 38%.
  The second, `--batch 512 --seconds 90` at d71ed1c on the Xeon, gave 1,628 steady (34% of peak) and 1,448 whole, which is 1.54 times DDP's 940.
  On the EPYC, shortly before 29194bc (the commit was not recorded), we did 1,486 samples a second at this batch, and DDP 652 some minutes later.
- Two nodes of four cores reached 71.4% of peak (65.4% whole), and their compute threads waited 4% of the time. The larger held 2.72 GB.

### Commits

**The default commits cost about 1.2%; the target is 3%.** They come every 5 to 8 s. On the Xeon, at 29194bc, with `./weft bench desk --megabytes 20` and the options shown:

| Measured | Options | Result | Of the run |
|---|---|---|--:|
| Processor time of the nodes' threads, but for training and compiling, over 40 s | `--seconds 56`, twice | 3.07% and 3.13% of the cores | |
| The same, in turn | and `--commit-every 1000000` | 1.78% and 1.95% | 1.2% less |
| Delay for each commit, within one job | `--iterations 200 --commit-every 6` | 0.071 s ± 0.088, over 31 commits | 1.2% ± 1.5 at one in 6 s |
| The same, with shorter iterations | `--iterations 200 --commit-every 4 --batch 2048` | 0.044 s ± 0.031, over 48 commits | 0.7% ± 0.5 at one in 6 s |

The errors are standard errors. Processor time leaves out the kernel's own threads that write to disk, and the delay leaves out what is spread over the
whole interval.

### Where each layout wins

Steady rates, from the same series of short runs on the Xeon (8cbe858 to c1c1f27). The command lines were not kept; `./weft bench desk --geometry 'layout = grid'`
forces a layout, and `--hidden` and `--batch` give the other models.

| Model | `pipeline` | `grid` | `data` | The planner's choice |
|---|--:|--:|--:|---|
| `desk`, 30 s | **2,331** | 1,780 | 1,863 | pipeline |
| `desk`, 15 s | | 2,825 | 2,501 | |
| 4 x 4,096 at batch 128 | 780 | **991** | 131 | grid, 966 |
| 11 x 256 at batch 8,192 | 71,483 | 27,094 | **76,924** | pipeline, 74,085 |

The win of `data` is within the noise. Runs that ended at the same version had the same fingerprint, whatever their layout.

### Planning across iterations

From that series too, with `./weft bench desk` and `--batch 512`. No option selects the last two columns, and the changes behind them were not committed:
`Run` was made to use `Frames.oneIterationEach`, and for the last the driver also granted one iteration at a time.

| | As shipped | A frame for each iteration | And a barrier |
|---|--:|--:|--:|
| `desk` | 3,768 (155) | 3,610 (155) | 3,575 (156) |
| Batch 512 | 1,599 (112) | 1,566 (108) | 1,813 (124) |

That is at most 5% on `desk`, and nothing that we can measure at batch 512. On one machine a barrier is cheap.

### Earlier runs

`./weft bench desk --seed 1 --peers` at c1c1f27. In the first run DDP had a bad minute, in which ZeRO-3 gave 1,839 and pipelined PyTorch 1,997; earlier they gave 3,150, 2,498 and 2,210.

| Run | Peak | Whole | Steady | PyTorch DDP | Whole over DDP | MLlib | Whole over MLlib | Largest node |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Xeon 1 | 1,219 | 3,128 (65.5%) | 3,334 (69.8%) | 1,977 (41.4%) | 1.58 | 443 | 7.1 | 1.78 GB |
| Xeon 2 | 970 | 2,400 (63.1%) | 2,450 (64.5%) | 2,423 (63.8%) | 0.99 | | | 1.79 GB |
| EPYC 1 | 629 | 1,379 (56.0%) | 1,511 (61.3%) | 2,050 (83.2%) | 0.67 | | | 1.60 GB |
| EPYC 2 | 692 | 1,637 (60.4%) | 1,796 (66.3%) | 2,335 (86.2%) | 0.70 | | | 1.66 GB |
| EPYC 3 | 765 | 2,120 (70.7%) | 2,190 (73.1%) | 2,362 (78.8%) | 0.90 | 508 | 4.2 | 1.65 GB |

`./weft bench desk` with peers at a0b1420, on the Xeon:

| Peak | Whole | Steady | PyTorch DDP | MLlib |
|--:|--:|--:|--:|--:|
| 1,027 | 3,222 | 3,445 | 3,424 | 515 |
| 1,225 | 3,003 | 3,196 | 3,064 | |

`./weft bench desk` at the baseline (edbdd82) and at ea40592. Each pair ran at the same time on the EPYC, on cores 0-7 and 16-23, so both are slower than alone.

| Pair | Baseline: peak | whole | steady | ea40592: peak | whole | steady | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 707 | 1,088 (39.3%) | 1,217 | 722 | 1,404 (49.6%) | 1,488 | 1.29 |
| 2 | 730 | 1,138 (39.7%) | 1,233 | 732 | 1,483 (51.7%) | 1,578 | 1.30 |
| 3 | 750 | 1,070 (36.4%) | 1,272 | 751 | 1,500 (50.9%) | 1,548 | 1.40 |

Short runs of `./weft bench desk --seconds N`. The commit of the first was not recorded.

| Code | Machine, seconds | Options | Peak | Whole | Steady | PyTorch DDP |
|---|---|---|--:|--:|--:|--:|
| Before 7aa9ff0 | Xeon, 40 | | 1,052 | 1,436 | 1,727 | |
| 7aa9ff0 | EPYC, 45 | | 712 | 960 | 1,384 | 2,195 |
| 7aa9ff0 | EPYC, 45, three at once | none; micro-batch 512; block 64 | 692; 661; 567 | 899; 690; 946 | 1,387; 1,120; 1,417 | |
| 99d5660 | Xeon, 70 | | 1,078 | 1,809 | 2,181 | |
| 8cbe858 | EPYC, 100, three at once | none; block 32; and micro-batch 128 | 678; 638; 637 | 1,051; 1,043; 1,041 | 1,238; 1,240; 1,215 | 1,452; 1,503; 1,383 |
| 8cbe858 | Xeon, 70 | | | 1,800 | 2,178 | |
| 66b0c9d | Xeon, 70 | | | 2,441 | 2,904 | |

## Keys, joins and small jobs

**`freight` beside PyTorch,** at full size and at acbd74b, once on each of three idle virtual machines of eight EPYC cores: `weft bench freight --memory 12G --seed 5`. Each system trained for four minutes.
PyTorch 1.13 has sparse embeddings and its examples already in memory, while our clock includes the joins, the sampling and the commits. Weft ran with its defaults, so its products may leave out zeros.

| Machine | Weft, samples a second: whole | steady | PyTorch | Whole over PyTorch | Held-out AUC: Weft | PyTorch |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 81,226 | 96,579 | 76,410 | 1.06 | 0.9569 | 0.9570 |
| 2 | 72,535 | 90,429 | 77,216 | **0.94** | 0.9570 | 0.9571 |
| 3 | 86,776 | 104,383 | 76,260 | 1.14 | 0.9560 | 0.9570 |

The target is to be at least as fast. The median meets it narrowly, and one run misses it. Sampling took 28 to 35 s of the four minutes, and after the first batch no run waited for input more than 0.02% of the time.
A spooled row took 61 bytes, which is 0.52 times its own values, against a target of at most 2. Larger sources, and vectors larger than a node, are [on the page for real machines](runs-on-real-machines.md#sources-of-plain-columns-and-joins).

**`freight` with fewer keys,** at 1e05189, on three other idle virtual machines of eight EPYC cores: `weft bench freight --no-peer --memory 12G --seed 5`, in turn with the same command and
`--customers 10000 --lanes 50000`, which has a hundredth of the keys. The figures are samples a second over the whole statement. PyTorch was not installed there.

| Machine | All keys | A hundredth of the keys | How many times as slow |
|---|---|--:|---|
| 1 | 80,090; 71,296 | 85,076 | 1.06; 1.19 |
| 2 | 92,552 | 99,822 | 1.08 |
| 3 | 77,122 | 80,014 | 1.04 |

The target is at most 1.5 times as slow. With all keys the held-out AUC was 0.956 to 0.957, and no run waited for input after its first batch. `CREATE MODEL` took 27 to 34 s.
In the later runs beside PyTorch, `EXPLAIN` expected 32 to 35 s of sampling, which was right, and **1.4 to 1.8 times the steady rate, against a target of 1.5.**

**`EXPLAIN` on `freight`,** in a single run at d7ac12f on eight cores of an idle EPYC with AVX2: `weft bench freight --seconds 100 --seed 5 --no-peer --memory 12G`. It expected 84,987 samples a second, and the steady
rate was 92,833. It expected 17.8 s of sampling, which took 19.5. Both are within the target, a factor of 1.5.

**`small`,** three nodes on six cores, at acbd74b: `taskset -c 0-5 ./weft bench small`, one network at a time. Each pair is the whole `TRAIN` statement and PyTorch's loop, in seconds. The first of each three
is on a cluster that has just started. The EPYC was idle, and the Xeon's other cores were busy.

| Machine | Network | Weft / PyTorch | Ratios | `EXPLAIN` expected | Time over expected |
|---|---|---|---|--:|---|
| EPYC, AVX2 | Wide: 2 layers of 1,024 | 10.5 / 7.9, 8.8 / 7.8, 8.8 / 7.9 | 1.33, 1.13, 1.12 | 10.7 | 0.98, 0.82, 0.82 |
| | Deep: 20 layers of 64 | 7.5 / 9.4, 5.9 / 9.2, 5.9 / 9.0 | 0.80, 0.64, 0.65 | 9.0 to 9.4 | 0.80, **0.65**, **0.65** |
| | Sparse: 2 bags of 2,000 terms | 8.5 / 6.4, 5.6 / 6.2, 4.9 / 6.3 | 1.32, 0.90, 0.79 | 5.4 to 5.5 | **1.55**, 1.03, 0.91 |
| Xeon, AVX-512 | Wide | 8.8 / 5.8, 7.2 / 6.9, 6.5 / 5.2 | **1.53**, 1.06, 1.25 | 7.1 | 1.25, 1.02, 0.92 |
| | Deep | 6.3 / 7.0, 6.1 / 7.1, 5.6 / 7.1 | 0.90, 0.86, 0.78 | 6.7 to 7.2 | 0.88, 0.91, 0.83 |
| | Sparse | 8.3 / 6.4, 6.5 / 6.6, 6.6 / 5.9 | 1.29, 0.99, 1.12 | 4.2 to 4.3 | **1.93**, **1.54**, **1.58** |

Both targets are a factor of 1.5, and bold figures miss them. On the idle machine every run meets the target against PyTorch, and `EXPLAIN` is off by at most 1.55.

The rest of this section ran on one machine that other work kept busy, so every time is rough, and none is a headline.

**`flights`,** at 96a1975, in a single run on eight shared cores: `weft bench flights flights-3m.parquet --epochs 1`. Each learned whether a flight is over 15 minutes late from the 2.5 million
before June, and was measured on the rest. Boosted trees win.

| | Seconds | AUC |
|---|--:|--:|
| Weft, `hidden = ARRAY[256, 128]`, with `CREATE MODEL` | 35 | 0.695 |
| scikit-learn's `MLPClassifier`, of the same shape | 133 | 0.698 |
| scikit-learn's `HistGradientBoostingClassifier`, 200 trees | 51 | 0.728 |

In an earlier run of two epochs, where only the peer also had the hour and the weekday as plain numbers, Weft reached 0.706 and `MLPClassifier` 0.723.

## Planning

`./weft bench plan` on two idle virtual machines of eight EPYC cores, three times each, in turn with 93ebad7. The figures are seconds, for 30 iterations of 6 billion parameters, and
the target is 2. The second machine shared its host with busy ones, and both programs miss the target there.

| | Quiet host: 93ebad7 | 1e05189 | Busy host: 93ebad7 | 1e05189 |
|---|---|---|---|---|
| Plain, 400 nodes | 1.38 to 1.44 | 1.35 to 1.55 | 1.62 to 2.36 | 1.58 to 2.60 |
| Plain, 1,000 nodes | 1.49 to 1.67 | 1.61 to 1.84 | 1.65 to 2.90 | 2.40 to 2.85 |
| Residual, 400 nodes | | 1.62 to 1.65 | | 1.79 to 3.04 |
| Residual, 1,000 nodes | | 1.85 to 1.98 | | 2.93 to 3.52 |
| Residual and mixed, 1,000 nodes | | 1.85 to 1.88 | | 3.37 to 3.74 |
| 104,008 operators, with a target of 10 | 5.7 to 6.2 | 6.8 to 7.3 | 6.2 to 9.3 | 10.6 to 11.8 |

One run at 1858c32, on eight quiet cores of the Xeon, took 1.80 s for the plain network on 1,000 nodes. **The residual one missed the target there,** with 2.02 s, and 2.12 s in mixed precision.

Earlier, `./weft bench plan` ran three times on the idle Xeon, at 9540b5a. Each case starts a new JVM, and includes parsing and binding.

| | Heap | Target | Seconds |
|---|--:|--:|--:|
| 6 B parameters, 400 nodes, 30 iterations | 512 MB | 2 | 1.40, 1.49, 1.52 |
| The same, 10,000 iterations | 512 MB | 4 | 1.49, 1.48, 1.46 |
| 1,000 nodes, 30 iterations | 512 MB | 2 | 1.70, 1.62, 1.56 |
| The same, 10,000 iterations | 512 MB | 4 | 1.53, 1.67, 1.52 |
| 104,008 operators, and no frame like another | 1 GB | 10 | 6.4, 5.9, 5.8 |

On a busy machine they take longer: see [the runs at 5096d4a and d36d84d](short-of-memory.md#planning-time). In one run on eight shared cores,
whose commit was not recorded, they took up to three times as long.

## A matrix of more than 2^31 elements

Once, by hand, at 31cbdf9, on the Xeon with `./weft local start --nodes 8 --memory 8G`: a model with `hidden = ARRAY[46400, 46400]`, SGD and batches of 64
trained to version 3 in 54 s, its loss fell from 0.80 to 0.46, and SQL counted 2,152,960,000 weights in its second layer. It takes
too much memory and disk for the suite, which instead plans a matrix of more than 2^32 elements (`PlannerTest`) and runs the kernels on
windows of one in a sparse file (`HugeMatrixTest`).

## As a database

`./weft bench sql`, once at each commit: five nodes on eight cores of the Xeon.

| | Target | c1c1f27 | 9540b5a |
|---|---|---|---|
| All nodes serve, and answer a query | 30 s | 19.6 s | 18.5 s |
| A node, a minute after that query | 500 MB | 615 to 695 MB, of which 300 were the [sample data's text](launching-nodes.md#the-idle-node) | 348 to 443 MB |
| TPC-H at scale 1, stored against the memory connector, in sums of medians of three | 1.5 times | 0.59 times: 10.9 s against 18.5 s | 0.59 times: 9.9 s against 16.7 s; 0.62 in a run before it, whose commit was not recorded |
| Loading 8.66 M rows from memory tables, a node, counted as text | | 24 MB/s | 36 MB/s |

The memory connector has no column statistics, so it may get worse plans. Of two runs with `--scale 0.1` before c1c1f27, whose commits were not recorded, one gave 0.66 times. The other
failed while loading, with HTTP 500 from a node's task; its logs were not kept. They started in 27 s and, with `--memory 8G`, idled at 647 to 805 MB.

## Many users

These two benchmarks measure how a cluster serves [many users at once](../docs/analysts.md), beside training.

### Analysts

```
weft bench analysts                                      a local cluster: idle, training alone, then both
weft bench analysts --server URL,URL,URL --prepare       only makes the tables and a small model
weft bench analysts --server ... --model nightly         beside a job that is running, or none
weft bench analysts --server ... --model nightly --train starts and stops the job itself
weft bench analysts --server ... --find-rate             the highest rate with the lookups' p99 under 1 s
weft bench analysts --server ... --aggregate examples_7  count(*) and sum(id), ten times
```

300 users send 5 queries a second in all, at random times and without waiting for answers: 80% lookups on Zipf keys, 15% scans and joins, and 5%
reads and scorings of the model. Every two minutes, 100 ask for the hottest key at once. A writer appends 100 orders a second.
Latency runs from when a query was due to its last row, and an error counts as infinite. A failed query is sent again, and the report
says what the errors advised and how soon a retry succeeded. It exits with 1 after any wrong answer.

| Answers about | Must |
|---|---|
| Tables | Equal what the client computes from the formulas that made the rows |
| Appended rows | Show whole batches only, and every batch acknowledged before the query was sent |
| The model | Have the right blocks or rows, from a version no older than any seen before, with the same bits as a second query that names that version. This checks consistency, not the arithmetic. If the version is gone by then, the answer is counted as unchecked |

### Overload

```
weft bench overload                                  four local nodes, of which three are gateways, and all train
weft bench overload --dedicated                      one local gateway that does not train
weft bench overload --server URL,URL,URL --model m   a running cluster, and a model of weft bench desk or the like
```

It warms the nodes up with a minute of queries, starts the job, and measures how many small joins and scorings the cluster can serve beside it, until that has stopped rising. It then offers 1, 3 and 10 times that for two minutes each, from 300 users who do not
wait for answers. Every 40 s all of them also send a join at once. Meanwhile 20 other users send five lookups a second in all, whose refusal counts as an infinite wait. Ten seconds after
the last load, it measures again with a tenth of the capacity, and then training's speed with no queries at all. [Real machines](runs-on-real-machines.md#too-many-analysts) has results.

## A long night

    weft bench night --quiet-cores 4-7 --results journal/runs

Four local nodes train `freight`, at half a million shipments and with a holdout, in one job of two hours. Meanwhile 300 analysts send a query a second in all, rows are appended every second, and every four minutes a node
is killed, stopped, wiped or paused. Two of the nodes are only ever paused, so that a new process cannot hide a leak. Every minute the benchmark prints each node's resident memory and its parts, threads, open files and disk.
A second cluster, which nothing disturbs, follows the job, and their fingerprints are compared every few minutes and at the end.

It fails if the bits differ or an answer is wrong. It also compares the medians of the second and the last quarter of the night, and fails if a surviving node's threads or open files have grown by a tenth, or
if its resident memory beside its share of the job (plus all that the job gained), its live heap, its direct buffers, the job's memory on all nodes together, or the disk space that the clients' statements do not explain, has grown by 0.5 MB a minute.
A minute after the job, no node may hold a byte of its blocks or examples. Appends explain three copies of the blocks of their versions' files and manifests, and each statement 800 bytes in each gateway's audit log, which may grow by no more than that.
The catalog's log grows until it is cut, so it counts by the rise of its peak, and may never hold over 7,000 entries in closed segments. [The journal](testing.md#a-long-night) says what it found.

## The README's flights

These are single runs at cf0fddf, on a machine that other work kept at a load of about 55, so the times are rough. Weft ran on three local nodes of four threads each. The trees were scikit-learn's
`HistGradientBoostingClassifier` on four threads, with its defaults and with the weekday and both airports as categories. Each learned from the 2.5 million flights before June, and was measured on the 502,228 after.

| Model | Seconds to train | AUC |
|---|--:|--:|
| The README's network, `hidden = ARRAY[64]` | 8 | 0.652 |
| The first that we tried, `hidden = ARRAY[256, 256]` | 24 | 0.644 |
| Boosted trees | 10 | 0.694 |

After the fixes, at a77b0936, the README's statements printed the same table and reached the same AUC. Training took 36 s then, at a load of over 100, which says nothing about its speed.
