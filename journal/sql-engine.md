# The SQL engine

**The problem.** 300 analysts expect full SQL over 40 TB, from the clients they already have, on nodes whose main job is
training. Writing a distributed SQL engine is not our idea, so we looked for one to embed.

## Trino for queries, but not for training

We tried Trino 483 inside our own process before building on it. A one-core worker starts in 11 s (8 to 22) and idles in
about 300 MB. It shares a class path with Ratis, several coordinators can use the same workers, and 400 workers joined
with no query failing or disagreeing.

We also tried training with it. One layer's block join with no arithmetic took 192 ms, which makes about 7 s of overhead
for an iteration whose arithmetic takes about 1 s. Planning the unrolled 12-layer network took Trino 6.8 s for one
iteration and over 45 s for two, and Spark 6.7 s and 143 s. So training has its own planner and executor.

The cost of embedding is that we use internal classes. The version is pinned, and they are used only in `sql.trino`; [one page](../sql/trino/README.md) lists every override.

## What we replaced, and why

| Part | What was wrong | Now |
|---|---|---|
| Discovery | New queries failed for 8.5 s after `kill -9`, and 14.5 s after a pause | `LiveNodes` reads the cluster's own heartbeats |
| Noticing a lost task | With the defaults a query failed after 60 to 70 s. Timeouts of 2 s cured that, but would take a node busy with training for a dead one | `RunningTasks` fails a node's tasks as soon as it is declared dead |
| Results of restartable queries | Trino holds back the whole result, and above 32 MB needs an external store | `ResultBuffer` holds back the start, then streams. A failure after that is an error that says to retry |
| Choice of nodes | An aggregate over 400 workers took 4.2 s, of which the scans took 0.24 s; the rest was one cold, random worker gathering | `WarmNodeSelector` gathers on the gateway, and keeps narrow stages on the same few workers. With [cheaper tasks](tasks-without-http.md) too, such an aggregate later took [0.63 s](runs-on-real-machines.md#analysts) on 400 |
| Memory polling | Each gateway asks each node every second | `QuietMemoryManager` asks only nodes where its own tasks have run for a second |
| Task scheduler, pause meter | Both wake a hundred times a second | The older scheduler; no meter |

We restart whole queries rather than tasks, because restarting tasks spools every exchange to a store, which every short
query would pay for. A write is applied once because only the gateway commits, and it hears only from the last attempt.

**What failed.**
- Failing a dead node's tasks was not enough. The query restarted at once, and its client then waited 60 s more, because
  Trino wants a last report from every task. There was no public way to stop that wait, so we used reflection, until we [wrote our own](tasks-without-http.md) handle on a task.
- The memory connector numbers tables on each coordinator, so two gateways would mix their rows. Giving each gateway its
  own copy of the catalog failed, since a gateway cannot run tasks for a catalog that it does not have. It is now off
  unless a benchmark asks for it.
- With 35% of a 1 GB heap held back and half allowed to one query, a huge `array_agg` was refused, but only after full
  collections had begun to recover under 10%. We then held back 45% and allowed a query 40%, and [later](analysts.md#a-worker-that-ran-out-of-heap) held back up to 64 MB more.

## Figures

Four nodes pinned to one core each, three of them gateways, on loopback. The machine was busy with other work (load 30 to
140 on 32 cores), so compare these only with each other. One run each.

| | |
|---|---|
| TPC-H at scale 1, all 22 queries, third pass, 2 GB heaps: stored tables | 19.1 s |
| The same on the memory connector | 33.8 s |
| Lookup of one row by bucket key, one client, warm | median 59 ms, worst of 100 84 ms |
| A self-join of `lineitem`, 1 GB heaps | 2.8 s |
| The same with a worker killed after 1 s; paused after 1 s | 4.9 s; 9.1 s |
| Six of them at once | Five right answers after 26 s; one killed for memory |
| Start of a worker, and of a gateway | 18 s; 20 to 23 s |
| Idle worker, and gateway, resident | 269 MB; 360 MB |
| Idle worker, CPU | 1.6% of a core: 0.6% heartbeats, 0.5% the compiler finishing |

The memory connector wins the plain scans (query 6: 0.1 s against 0.2 s) and loses the joins (query 9: 5.5 s against
1.6 s), probably because it gives the optimizer no statistics on columns.

## Since then

Each gateway manages memory by itself. The six joins above led to [queues and restarts](analysts.md), and showed that joins did
not spill on one core.
