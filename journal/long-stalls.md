# Two kinds of stall that nobody had traced

Neither is the catalog's, and we changed nothing for either. Up to [the last section](#the-only-gateway-on-a-starved-core), all figures are of single runs of 2f24b14f, on three gateways and five workers with one core of a Zen 5 and 1,500 MB each. Other work kept the machine at a load of 30 to 90.

## Appends beside training

**The problem.** In `weft bench analysts --train`, [about half of the appends](witnesses.md#what-it-costs-beside-training) counted as never answered, on 45dc9e81 too. We had taken that for a time limit, and suspected the witnesses' syncs.

**They were refused, and had changed nothing.** With `--scale 0.02 --seconds 20 --rate 10 --width 512`, each error was "Too many small joins and scorings are waiting". The benchmark sends no append again, and prints a refusal as no answer.

| Appends of 100 rows, one a second | Sent | Refused | Median |
|---|--:|--:|--:|
| The benchmark's, without training, in two runs | 20, 20 | 0, 0 | 0.46 s, 0.46 s |
| The benchmark's, beside training | 20, 20 | 9, 5 | 21 s, 7.4 s |
| `INSERT ... VALUES` by another user, during the second of those | 25 | 0 | 0.37 s |

The benchmark makes its rows with `INSERT ... SELECT` from a generator, so its text does not look like a lookup, and [admission](admission.md) puts it in the lane of small joins. While a node that trains is in debt to its quota, a gateway starts that lane's statements up to 1.5 s apart.
In the first run the last five appends that were served began 1.5 s apart, so the gap was at its limit. One append a second cannot fit that, and its writer has the most waiting, and so is refused first. An append that got in took 2.2 to 2.5 s, which fits the two seconds for which the quota holds a small task.

So this is [the documented rule](../docs/analysts.md#beside-training), on nodes whose share for clients is a fifth of a core or two. We could have let an insert from a generator pass as a lookup. That would mend only the benchmark, since programs append with `VALUES` or load files. That was wrong: [forty rows of `VALUES` were refused too](bugs/appends-were-refused-beside-a-job.md).

## Commits after 41, 61, 99 and 96 s

The first three are of [seed 1000363](promise-checks.md#the-last-check-on-8e4a261d), with one gateway, at a load of 130 to 310. The last followed a loss of power at all nodes. **Their logs were not kept, so we could not trace them themselves.** We timed a start of all nodes instead, with a small job waiting that commits every 20 iterations.

| After | What had happened | Processor time of the gateway that led |
|--:|---|--:|
| 7.4 s | The catalog had a leader, and its witnesses had answered | 5.8 s |
| 8.4 s | All nodes had joined | |
| 17.6 s | The job opened an attempt | 15.9 s |
| 22.2 s | The lead had passed to a gateway whose SQL engine was up, which ended that attempt | 18.7 s |
| 28.1 s | The job opened another | 24.6 s |
| 36.9 s | It committed | |

The catalog took a fifth of the time. The leader's core was nearly nine tenths busy with its own process throughout, which was starting the engine and then compiling kernels, for 27 s. So a commit after such a start costs about 30 s of one core, and takes as much longer as the node gets less of a core.
A third of a core would explain 96 s. The outside checker also times the kill of the *only* gateway against the target of 15 s, with up to 8 s in which it leaves it down, and that is the same start. This is an inference: we do not know which faults of that run missed their target.

What would shorten it is a cheaper start of the engine, and attempts that do not begin under a leader which is about to hand over. The second would have saved at most 10 of these 37 s.

## The only gateway on a starved core

We then tried the inference. One gateway and two workers of cb0399dc, with 1,500 MB each, trained a tiny model that commits every 20 iterations. The gateway was killed, and started again on one core of an Emerald Rapids Xeon, alone or beside two busy loops, in turn.
A client asked for the latest version once a second. Four times a second we looked whether any thread of the gateway could run.

| The gateway's share of the core | Leads the catalog | Opens an attempt | Has started | A client sees a further commit | Its processor time by then | Samples with a runnable thread |
|--:|--:|--:|--:|--:|--:|--:|
| 97% | 5 s | 12 s | 30 s | 37 s | 36 s | 142 of 144 |
| 33% | 14 s | 40 s | 131 s | 164 s | 54 s | 628 of 629 |
| 98% | 5 s | 13 s | 31 s | 40 s | 39 s | 151 of 153 |
| 33% | 14 s | 36 s | 113 s | 147 s | 49 s | 569 of 570 |

**The gateway waits for nothing but the processor:** no timer, no witness and no disk. The catalog takes a seventh of the time or less. The largest users were the main thread with 8 to 11 s, the two compilers with 11 to 15 s, and the job's driver with 5 to 6 s.
So 41, 61 and 99 s lie between a whole core and a third of one. We had guessed that the time grows only as the share falls. It grew fourfold for a third, since the starved start also took a third more processor time, and we did not find out why.

The job may have committed before a client could see it, since its attempt opens long before SQL is served. We did not time that. And this shows that a starved start makes such stalls, but the logs that would show that it made those four are still gone.
