# Admission

**The problem.** Weft survived its machines, but not its users. 300 small joins at once changed the leader twelve times and stopped a job for four minutes, because a
statement that was "light" by its plan never waited. A user with no rights could end a gateway with texts that were posted and never started, or lock it with statements
left unread or bodies sent slowly, and one nested `reduce` could not be killed. Each earlier defence guarded one resource, and all of them came after a statement had its thread, its text and its plan.

## Two candidates

| | Clients' SQL in a child process | One admission controller |
|---|---|---|
| Memory | A second engine, since the scans that feed training must survive the child. A process with an idle engine holds 400 to 480 MB, and 590 to 1,000 MB under load. A node of 4 GB has about 2.2 GB for training, so that is a fifth to almost half of it | None that we could measure |
| A query that spins | Kill the child, and with it every other user's queries on that node, for the 7 to 12 s that an engine takes to start | A checkpoint in each function. One call of a function without any stays unstoppable |
| A flood | Still needs admission, or the lookups drown inside the child | Solves it |
| A heap filled in some new way | The node and its job survive | The node ends, unless the guard of the heap sees it coming |

We measured the processes' memory and starting time on four local nodes of 4 GB, but did not build the child. It would have needed admission as well, and its one real gain, the last row, costs
more memory than a small node has. On gateways of 16 GB it remains the only way to end that class for good.

## The design

**One controller, ahead of the engine.** `Admission` counts a statement before its text is read, and queues it before it is parsed, so a waiting statement costs a few hundred
bytes and a refusal costs one HTTP request. Trino's protocol allows that, since a client polls a queued statement anyway.

- **The text chooses the first lane.** To know a lookup by its plan, we would have to plan every join of a flood first. A wrong guess is corrected after planning.
- **A slot is held from parsing to the last row.** So one number bounds planning, tasks and threads together.
- **A line is as long as can be served in four seconds,** by Little's law from recent holding times. A fixed length is either too short for a burst on large machines, or takes minutes to drain on small ones.
- **A slow statement lets others start beside it,** in the costly lanes too. Until it did, two users who read slowly could hold every slot for scans. We go by time and not by how the client reads, since an endless scan holds a slot just as well.
- **When something is short, the greediest loses it.** The same `FairQueue` orders statements, password hashes and long plannings, and `SlowClients` applies the rule to connections.

**A turn that overruns loses its thread.** Java cannot stop a thread, and Trino's compiled expressions never look at an interrupt. So its loops now pass [checkpoints](stopping-queries.md).
That makes a query killable, but until someone kills it, it would still hold one of the executor's four threads. `TurnRunner` therefore lends each turn to another thread and stops waiting after 150 ms of processor time.
At first the system's own queries were exempt. But a model's source is a user's text, and one `CREATE MODEL` with an endless expression left `SELECT count(*)` unanswered on three nodes until it was cancelled.
Their turns are now lent in the same way, in a rotation of their own that the quota neither counts nor pauses.
Memory is another matter: 45 routines that each called the one before them twice ended all three nodes, since each call has its own copy of the callee's state.

This replaced the queues after planning as the only gate, the separate limit on bodies, the count of waiting long statements, and the two semaphores of sign-ins. The guard of the heap stays, since admission cannot know what one row will take.

## Results

`weft bench overload` on four local nodes of 4 GB with one thread each. The machine was shared, at a load of 50 to 80 on 24 cores, and each line is one run. Training's speed, above all, is noisy: between two quiet phases it moved by up to 34%.

| Gateways | Load | Served a second | Lookups' p99 | Training | Open 10 s later |
|---|---|---|---|---|---|
| Three that train, 60 s a load, 16 joins may always wait | 1 x 5.0 | 4.8 | 0.72 s | 73% | 2 |
| | 3 x | 5.5 | 0.24 s | 61% | 16 |
| | 10 x | 5.5 | 0.80 s | 73% | 15 |
| The same, and 4 may always wait, as now | 10 x 4.9 | 5.3 | 0.41 s | 72% | 2 |
| One dedicated, 120 s a load, at 3e6762f, with the machine at a load of 140 to 175 | 1 x 8.1 | 8.0 | 2.70 s | 50% | 0 |
| | 3 x | 11.5 | 0.81 s | 67% | 0 |
| | 10 x | 12.6 | 0.48 s | 84% | 0 |

The targets are 80% of the best throughput, a p99 under 1 s, and 70% of training's speed. The last run missed all three at its lightest load and met them at its heaviest, so we suspect the
machine, but have not shown that. It needs repeating on quiet machines. No run had a new attempt, a change of leader, a wrong answer, or an error that did not say to retry.

These nodes were not pinned, which flatters gateways that train. At ten times the capacity, the threads that do not train took 0.34 of a core on the worker, against 0.09 when it was quiet, but 0.8 on each gateway.
Planning, scheduling and refusing are not held back by the quota. So a gateway with one real core cannot keep 70% of its training under such a load, and should be dedicated.

We then repeated it at 1e05189 on an idle virtual machine of eight cores, with `--pin`, so that each node had one core. **It misses the targets there too, so the busy machine was not the cause.** With a dedicated gateway,
throughput kept 76% of its best, training 64% of its speed, and the lookups' p99 was up to 4.6 s. With three gateways that train, the figures were 70%, 44% and 2.0 s.
[On 25 real machines](runs-on-real-machines.md#too-many-analysts) the lookups met their target, and training did not. The cause was [what the quota did not see](analysts.md#what-the-quota-did-not-see), and that page has the runs since.

## A fresh attack

Someone who had written none of these defences attacked three guarded gateways of 3 GB for half an hour while a job trained, mostly as a user with no rights. The machine was shared, at a load of 35 to 210.
Views, rights, assignments and session properties gave nothing away. Nor did endless queries, huge results, or joins that run on the gateway harm the job or lock others out. Every hole but the last was a short text that stands for much memory that no account holds.

| Attack | What it did | Now |
|---|---|---|
| Thirty levels of `row(x, x)` | It could not be cancelled, and ended a gateway | [It is stopped, and types have a limit](stopping-queries.md#what-else-we-found) |
| Constants of 20 MB, in 30 statements | Caches kept them, and the gateway refused queries until it was restarted | [The caches are emptied](full-heaps.md#what-the-engine-remembers) |
| Errors that quote 15 MB | The history of queries kept them, with the same effect | `EngineObjects` shortens them as they are made |
| Nine levels of `SELECT *, *, ...`, and views that each use the last twice | Collections of two seconds, four lost leaderships and three lost attempts | `AnalysisSize` counts columns and views as they come, against the budget for long statements |
| Six recursive queries, each anchored on the last | Three lost leaderships and two lost attempts | `StatementSize` counts each step, also in views and in models' sources |
| A dozen heavy analyses at once | The job left the gateway out as too slow, in a new attempt. We saw that once | Open. Planning is not held to the quota |

We first let an analysis grow to the whole budget, a third of the heap. That still changed the leader, since a collection's pause goes by the number of objects and these are small. An analysis now counts four times its estimated size.
The guard of the heap keeps a node alive, but acts too late to keep a leader. So each new way to make a large plan from a short text needs a term in the estimate, and we do not believe that we have found them all.

## What failed

- **The 900 threads were not the load's.** Trino's pool for planning has 1,000 core threads, and so starts a new one for each task until it has them all. With admission in place a gateway still reached 1,600 threads, of which 950 were idle in that pool.
- **Newcomers always went first.** Under a steady crowd, a user who had been served once and had another statement waiting was never served again, and one waited two minutes. A newcomer now overtakes only those served in the last round of slots.
- **A sweeper is too slow for headers.** 300 connections that each sent 1.9 MB of a header ended a gateway between two of its rounds. Headers are now limited to 64 kB on the smallest heap, and the sweeper only bounds their sum.
- **A fixed share of the catalog** for each owner, once it was half full, would have let one user stop another's nightly load. Now nobody may own more than is left free.
