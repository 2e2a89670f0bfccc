# Analysts beside training

**The problem.** 300 people query the nodes that train, and training is synchronous, so one busy node slows all. We saw three failures.

- On 13 one-core machines, after a power loss, about ten clients sent small queries to one cold worker. It had 50 runnable HTTP
  threads, which used 78 s of CPU against training's 7 s, and training fell from 7 iterations a second to one in 35 s.
- Of six large joins at once, one was killed for memory ([the SQL engine](sql-engine.md)).
- In the first trial of Trino on 400 workers, a trivial aggregate cost the gateway 3 s of CPU.

## A quota of CPU, rather than priorities

We considered lowering the SQL threads' priority, and did not try it. The kernel shares a core by thread, so no one value serves both
cases: fifty threads at the lowest priority still take about 40%, and a lone lookup gets 1.5%. Control groups would do it, but need rights
that a node may not have.

`TokenBucketQuota` instead counts the CPU time of clients' tasks and of the requests about them, and holds tasks back when the node is in debt. Requests
are counted but never delayed, because a delayed status request looks like a failing node.

Three workers with one training thread each, not pinned, on a machine with a load of 90 to 150 on 32 cores. The figures are cores used by
queries on each worker, over 8 to 12 s, one run each. The load makes rates meaningless, but hardly affects CPU time under a limit.

| | Cores |
|---|---|
| 12 clients sending small scans without a pause, no training | 0.55 |
| The same while training | 0.10; 0.09 |
| Three users scoring a billion rows while training, at first | 0.68 |
| The same, with scoring's own threads charged | 0.18 |

**What failed.**
- Scoring does its arithmetic on threads of its own, so at first it escaped the quota. Work now takes its `CpuAccount` along.
- With one balance, brief tasks starved long ones: a test that polled `system.runtime.tasks` took 44 s to see a scan use 2 s. Long work
  now has a reserve of 5%.
- The flood gets half of its quota, probably because each request is charged twice to stand for its reply. We left it so.

## What the quota did not see

On `rack`, [the overload benchmark](runs-on-real-machines.md#too-many-analysts) halved training's speed and made the job open four attempts, although no node should have lost more than a quarter.
We read each thread's processor time from `/proc` every 15 s. These are percent of the one core of a worker that holds the joined table, under load:

| | Turns of splits | Making and watching tasks | Compiler | Calls | Collector | Training's arithmetic |
|---|--:|--:|--:|--:|--:|--:|
| A worker of `rack` that has no queries | | | | | | 50 to 70 |
| Before | 17 | 7 | 11 | 8 | 4 | 12 |
| With the changes below | 8 | 3 | 3 | 2 | under 1 | 49 |

There were three causes. Blocks of models and the page cache were not among them.

- **Half of the cost was never charged.** Trino generates classes for each query's literals, so the compiler never finishes, and every task takes several calls, on virtual threads.
- **What was charged could not be held back.** A task that has used under 30 ms waits two seconds at most, and the making of a task never waits. With 36 slots on three gateways, that let 18 joins a second through
  whatever the debt was, and debt beyond two seconds is forgiven. The benchmark had measured 16 to 25.
- **A join of 20,000 rows had eleven tasks,** eight of them on workers that held none of its files.

| Option | Verdict |
|---|---|
| Charge a fixed multiple of the threads' time | Not built. The compiler's part falls by half or more in the first minutes, and a long scan has almost none |
| Ask the JVM for its compiler's and collector's times | Not built. They are elapsed times, which on a busy core are mostly waiting, and calls and planning would still be missing |
| **Subtract what is known from the process's time** | `IndirectCost`. It needs no list of causes. Its price is that a node's other duties, such as making third copies, slow the queries while they last |
| Hold tasks on the worker for as long as the debt lasts | Not built. A held task is still made and watched, and 36 of them would take about ten seconds each |
| Fewer slots while a node is in debt | Not built. Scorings leave their first lane after planning, so it would not bound them, and one slow statement would hold up all the others |
| **A gap between starts, in proportion to the debt** | `Pace`. A statement that waits at the gateway costs the workers nothing |
| **Run what follows the scans on the gateway, if it is expected to be little** | `SmallStatements`. The join has five tasks, and one of them is on a worker. This goes by estimates, so it applies only to queries that read at most 2 million rows |

The gap was at first the whole time that the node needed to repay its debt. Lines then stayed at their shortest, and at the lightest load on `rack` a fifth of the steady arrivals were refused while the quota was not used up. It is now a quarter of that time.

The pace at first allowed the whole fifth. But nodes are interrupted at different moments, and each interruption also starves the layers behind it. On three local workers training then kept 69% to 74% of its speed
under a light load, and 61% to 70% of its speed alone, in shortened runs. So brief work is paced to 15%, which leaves the other 5% to long work.

**The new attempts.** Nodes that queries had slowed to a third were rightly left out, or given far smaller shares, and the quota now prevents that. But the balancer would also open an attempt, on six seconds of
evidence, for shares that left no room to move tiles. Every later change then took another. A job that can shift tiles now takes only shares from which it can shift again.

**The benchmark had two faults of its own.** It took the capacity from the second of two probes on cold nodes. On `rack` that was 13 a second, where 25 were served later, so the lightest load could not have reached 80% of the best.
It now warms the nodes before the job starts, and probes with more clients than there are slots until the figure stops rising. It also counted whole iterations, of which the quiet phase on `rack` held two; it now interpolates between their ends,
over a quiet phase twice as long. The loads, the bursts and the targets are as they were, and new attempts now count from the first probe beside the job. The old nodes [miss all three targets](runs-on-real-machines.md#too-many-analysts) under the mended benchmark too.

**The price** is that a cluster that trains serves a third to a half as many small joins as it did, since it had been serving them with training's time.

## Queues after planning

Trino's resource groups choose a queue from the user and the text, before there is a plan, so a lookup would wait behind its own user's cross
join. `Admission` is the last step of planning instead. The price is that a waiting statement shows as `PLANNING` and holds a thread.

Queues are by gateway, and estimates are often missing, so nodes can still fill. Six self-joins of 6 million rows, through three gateways,
on three workers with 1 GB heaps, one run each, at a load of 140 to 210:

| | Finished | Took |
|---|---|---|
| Restart the youngest query when a node is full | 3 of 6 | 47 s |
| And hold it back while older ones have the memory | 4 of 6 | 54 s |
| And from its first megabytes; spare small queries; two join partitions on one core | 6 of 6 | 26 s |

The restarted queries used up their five attempts in 40 s. Looking at why showed that nothing had spilled at all: Trino does not spill a join
that has one partition, and we had given one-core nodes one. A test of wide rows then showed that it also uses one for fewer than a million
rows, so that rule is off. The last run changed three things at once, and we did not measure which of them mattered.

## Fewer tasks

A task costs the gateway several requests and reports, whatever it reads. Splits are now sized by the columns that a scan reads, and a light
scan of a wide table goes to one node of each three that hold the same files: 133 tasks rather than 400. Tiny scans run on a dedicated gateway,
which is warm and does not train. These follow from the costs above; we did not time them one by one.

Identical lookups share the file that the gateway fetched, but not their execution. In a profile of the gateway under the benchmark, planning
took 25% of the samples, serving HTTP 20% and running the scans 11%. A shared execution would still need each user's own requests and access
checks. So a burst is bound by the gateways' processors: 100 lookups at once on one gateway, on the same overloaded machine, took 1.0 to 2.0 s.
[Later work](tasks-without-http.md) made every task cheaper instead.

## A dead gateway

With a gateway killed, the benchmark's first retries succeeded after 123 s. The JDBC driver had gone on knocking, despite `timeout=5s`. With
`setNetworkTimeout` as well, and a worker and then a gateway killed at a load of 270, all 333 answers were right, the only errors were the
51 lost connections, and the slowest retry succeeded 9.6 s after its query was due.

## A worker that ran out of heap

At fb14624, on an overloaded machine, `SharingTest`'s six hungry queries killed a worker with a heap of 512 MB, after earlier runs had
passed. The queries were retried and answered rightly. We think the cause is pages that a query holds before it counts them, but took no
heap dump. Nodes now keep a further tenth of the heap, at most 64 MB, out of the pool. That is slack, not a bound. [A later dump](full-heaps.md) confirmed the cause, and there is now a bound.

## Not done

- The quota does not count what the kernel spends on the queries' packets outside the process.
- Statements with table functions, and writes, still keep their whole snapshot.
