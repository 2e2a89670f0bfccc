# The targets of format 5, and what came of them

This release was to close the known losses and wrong answers, and then to make the user's night fast. **Most targets for speed are missed.** The source, the analysts' reads and corrections gained many times over. Training gained a seventh to a half.
A result in bold misses its target. Each link has the method, and the runs that went badly. All machines were virtual, and none had AMX.

## The source

| | 45dc9e81 | Now | Target |
|---|--:|--:|--:|
| [A joined source with a holdout by time](what-a-source-costs.md) and scattered text keys: bytes, over those of its columns | 6 to 8 | 1.14 to 1.26; **2.0** on a fifth of the rows | 1.3 |
| The same for `CREATE MODEL`; for `REFIT`, on the small tables only | | **1.35; 3.9** | One pass |
| A holdout without an `id` | 11 | **2.2 to 2.5** | 2 |
| Time to the first iteration, over a query that sums the columns | | **1.8 to 2.0** | 1.5 |
| A scan under a rolling restart, over a quiet one | Never ended | 1.05 to **1.62** | 1.5 |
| A change of leader after the scan | Read all again | Reads nothing | Nothing |
| [Steps to uniform rows' loss](drawing-by-class.md), with a label of 0.5% | 1 | A third to a twentieth | A third |

## The waits

`target` ran on uneven Zen 4 machines, where 45dc9e81 had been steady at 1,400 rows a second on another day. The targets were set on quiet Zen 5 ones.

| | Before | Now | Target |
|---|--:|--:|--:|
| [`quarter` on 100 nodes](where-the-time-goes.md#a-hundred-machines-after-the-turns-and-the-grids), steady rows a second, in turn | 3,672; 4,420; 4,855 | **4,773; 4,980; 5,558** | 8,000 |
| [`target`](the-users-night.md#the-run-on-format-5), steady | 3,300 on Zen 5 | **2,160** on Zen 4 | 6,600 |
| The same on 10 Gbit/s, [simulated](pipeline-simulator.md) | About 8,500 | **About 9,200** before the turns, which gain nothing on such links | 13,000 |
| Training time that a check costs there | Up to 42 s | **About 6 s** | 2 s |
| From the last commit to the end | 45 to 99 s | **41 and 95 s,** before [two of three passes were cut](starts-and-ends.md) | 10 s |
| A kill | 40 s | **22 s,** three iterations after a commit | 15 s |
| Speed kept beside 300 analysts | | 98% between faults | 90% |

The wait that remains is for the slowest node, nearly half of an iteration. These leads are not built:

| Lead | Why not |
|---|---|
| [A late tail](lasting-slowness.md#the-order-of-work-and-a-late-tail) | It simulates at 1.07 to 1.12 times, before the 2 to 9% more rows that it needs. We did not train with it beyond a width of 256 |
| The loss in one hop | The whole loss takes 35 ms, and one hop would change its bits |
| [Committing more often](starts-and-ends.md#committing-more-often-does-not-pay), for a cheaper kill | It would cost the night a third of its rows |
| Short chains in a held-out pass | Built and reverted: it was slower in the simulator |
| Relieving many slow nodes at once | `target` showed the need too late. It could gain a sixth |

## One node

| Over 45dc9e81, [in turn](desk.md) | With VNNI | With AVX2 alone | Targets |
|---|--:|--:|--:|
| `desk` with the default optimizer | **1.17** | **0.96** to 1.02 | 1.5; 1.25 |
| With uneven widths | **1.18** | 1.26 | 1.5; 1.25 |
| With SGD, over PyTorch's DDP | Not run | **1.7** to 2.1, as before | 2 |
| Arithmetic and links of a node on `quarter` | **0.78 s,** from 0.8, before the last kernels | | 0.55 s |

Adam, batch 512, a residual network and scoring are no slower in runs of over a minute. The figures with VNNI predate [the dither](dither.md). [Segments of 1,024](int8-precision.md) were built and reverted.

## Analysts

| On [40 million readings](everyday-targets.md) | 45dc9e81 | Now | Ten times the size | Target |
|---|--:|--:|--:|--:|
| A range of 1% of the time, % of the bytes | 90 to 92 | **2.2 to 3.6** | **2.7 and 3.9** | 2 |
| `LIMIT 10`; the newest 100, MB | 178 and more; 595 | 0.3; 0.8 | 0.5; 1.2 | 10 |
| A lookup by a Bloom filter, MB | 492 | 18 to 22 | **163** | 30 |
| The table, MB | 623 | 106 | 1,090 | Half |
| Written for one corrected row; for 100 | 134; 650 MB | Under 10 kB | | 1 MB |
| Their seconds | 5.5; 9 to 12 | 0.3; 0.6 | **0.85; 2.3** | 0.5; 2 |
| A scan with 1% deleted, over one with none | | 1.09, 1.13, **1.23** | **1.22** | 1.15 |
| Five million rows to pandas; 100,000 from it, s | 87; 62 | 2.1; 0.4 | 3.3; 0.7 | 4; 1 |
| 1,000 appends, s | 53, 46, 47 | **52, 52, 49** | | No slower |
| [Filling forward; a moving maximum](moving-frames.md), over DuckDB's processor time, on 4 million rows | 88; 9 | **3.4; 3.2** | Not run | 3 |
| [The as-of join](as-of-join.md), over DuckDB's time | 22 to 4,500 | 2.3; **up to 6.6** on small tables | Not run | 3 |

[Series](series-and-text.md) learn as well as a convolution in PyTorch, and only as fast.

## The whole night

| [`estate`](estate.md#the-whole-hour), for an hour on 100 machines | Result | Target |
|---|--:|--:|
| Stored on a node, over its machine's memory | **3.2** | 4 |
| Published rows, over the steady rate times the hour | **72%** | 85% |
| `TRAIN` to the first iteration, over one pass | **2.4** | 1.5 |
| Lookups' p99 | **391 ms;** 228 ms on `target` | 100 ms |
| Wrong answers, lost writes and failed statements | None | None |

**[The long night](testing.md#the-eleventh-and-twelfth-nights) has still not passed.** Its bits and answers are right. With the defaults the job's memory rose by a step, and with G1 the gateways' memory and the disks grew too fast.

[The last checks](promise-checks.md#the-last-check-of-format-5) showed no loss and no wrong answer. Three of seven runs under faults broke `RECOVERS`: one by a bug that is mended, and two on starved nodes, of which one was not repeated.
Of [the 318 earlier reproductions](promise-checks.md#all-outside-scripts-on-format-5), 305 hold as they are, and two are open bugs. Folders and backups of [all four earlier formats](backups-and-formats.md) open with the same rows, views, predictions and grants.

## Size

The product has about 221,000 lines, where it should have under 200,000; [little of it is dead](what-can-be-deleted.md). The README and the manual are within their 1,100 and 45,000 words.

## The bugs that are open

The first three can lose data. Each of those has [an argument that no fix exists](losses-without-a-fix.md).

| Bug | Its expected failure is in |
|---|---|
| [In a cluster with few workers, a gateway that is resumed from a snapshot of its memory can undo a confirmed change](bugs/gateway-resumed-from-memory-forgets-commits.md) | `ResumedGatewayTest` |
| [In a cluster with few workers, gateways on old disks can serve while the workers that know better are down](bugs/gateways-serve-until-a-late-worker-objects.md) | `CatalogRecoveryTest` |
| [Writes are out of reach if all their holders started without their disks one after another, and the disks are put back together](bugs/writes-are-lost-if-disks-replaced-in-turn-return-together.md) | `StoreNodeTest` |
| [A few users together can hold every slot for scans or for large results](bugs/a-few-users-together-hold-up-the-rest.md) | `ResultSlotsTest` |
| [A client whose statements keep filling a node's heap takes more than the clients' share from a job](bugs/collections-that-clients-cause-slow-a-job.md) | `TokenBucketQuotaTest` |
| [While a gateway is down, dropping an older table frees no space](bugs/drop-frees-nothing-while-a-gateway-is-down.md) | `StoreNodeTest` |
| [Among six workers, two failed disks and one death stop the only gateway](bugs/failed-disks-keep-an-even-jurys-seats.md) | `JuryTest` |
| [A guesser at a user's own address can have her new connections turned away](bugs/guesser-at-a-users-address-turns-her-away.md) | `CredentialsTest` |
| [`s.length()` is refused in a window's `ORDER BY`](bugs/method-in-a-window-is-refused.md) | `UnusualStatementsTest` |
| [An Iceberg snapshot whose writer has miscounted its files can be refused as shortened](bugs/miscounted-snapshot-can-pass-for-a-shortened-one.md) | `DamagedTablesTest` |
| [Restoring a backup of an earlier release hides the inputs of its models that read a view](bugs/old-backups-change-who-sees-inputs.md) | `ContentAgeTest` |
| [`CREATE TABLE IF NOT EXISTS ... AS` fails if another statement makes the table while it runs](bugs/overtaken-create-if-not-exists-as-fails.md) | `RacingCreationsTest` |
| [A small node's resident memory creeps up for hours under a steady load](bugs/resident-memory-creeps-through-a-night.md) | `IdleMemoryTest` |
| [In a cluster without workers, with one of three gateways down, restarting a second stops the catalog](bugs/restart-with-a-gateway-down-stops-the-catalog.md) | `AbsentGatewayTest` |
| [Restoring one table from a cluster whose clock was set back makes other tables refuse reads by time](bugs/restored-clock-step-refuses-other-tables.md) | `TimeTravelTest` |
| [Several gateways hold no leader while most of them take over 1.5 s for a sync](bugs/slow-disks-hold-no-leader.md) | `GatewayDiskTest` |
| [A recursion whose step reads its rows twice through an inner `WITH` takes very long to plan](bugs/step-that-reads-its-rows-twice-is-planned-for-minutes.md) | `UsedTwiceTest` |
| [A search that must end during an outage lets go of its best trial's weights](bugs/stop-during-an-outage-lets-go-of-the-best-trial.md) | `SearchEndingTest` |
