# Tasks without HTTP

**The problem.** Four targets were missed on real machines, and they looked unrelated.

- In the [analysts' benchmark](runs-on-one-machine.md#analysts), the lookups' p99 was 1,135 ms, because of its burst of 100 identical ones.
- A trivial aggregate on 400 training workers took 1.27 s.
- Reads stalled for up to 16.6 s after a pause, and for as long as a link was broken or a clock far off.
- Scans that were under way when nodes were killed took up to 48 s.

The record of the 13-machine fault run showed reads of a model of a few hundred kilobytes taking 5 s and more, one after another. Such
a read scans four tables and groups each, and every grouping started a task on every node. From Trino's source, a task costs about a dozen HTTP
requests, even when it runs on the gateway itself, and a node that trains pays for those out of its [quota](analysts.md). A restart then
pays for all of them again. So we took the cost of a task, and the number of tasks, for the common cause.

## Options

| Option | |
|---|---|
| Share one execution among identical lookups | Not built. In a profile of bursts on a gateway, planning took 9% of the samples and scanning 8%, which is what sharing is sure to save. The compiler and the collector took 45%, and HTTP, the client's and the tasks', about 25%. It would help one shape of load, and must get rights, sessions and snapshots right |
| Shorter timeouts | Tried [earlier](sql-engine.md): they take a busy node for a dead one |
| Fewer requests, by delaying and merging them beneath Trino's client | Not tried. It keeps Jetty and Jersey on the workers, and the tokens that expire |
| **Our own calls for tasks and exchanges** | `engine.task`. On one node they are method calls, with no JSON. The scheduler and the exchanges' flow control are still Trino's |
| **Small queries on the gateway alone** | `SmallStatements`. It goes by upper bounds from the files' sizes, never by estimates, since a wrong guess would land on the gateway |
| **Search for a lookup's key in our own code** | `KeySearch`. Trino generates a filter for each new literal, and running that cold over a bucket took 5.5% of the samples. Not timed by itself |

## What our own calls allowed

- **Telling busy from silent.** A call is repeated with ever longer limits, for over two minutes, but once it has taken 1.5 s the node is pinged, and two lost pings end the attempt.
  Each restart waits longer, so that a cluster where everything is slow still answers.
- **Going round a broken link.** The failure names both ends, and the gateway does without one of them for 20 s.
- **No clocks.** The links prove the secret once, in their handshake.
- **Ending a dead gateway's tasks** in seconds rather than after a minute. We first had workers listen to membership, and the test failed: with one
  gateway, nobody is left to say that it is down. Counting its silence came next, but a gateway that is only busy is silent too. Now workers ask.

## Figures

All on one machine of 32 cores, shared with other work, one run each, before (5096d4a) and after. The load differed from run to run, so
trust the processor times more than the latencies.

`weft bench analysts --seconds 40 --seed 11` while training, with three dedicated gateways and six workers pinned to a core each.
Milliseconds, p50 / p99:

| | Before, load 58 | After, load 39 |
|---|--:|--:|
| Lookups by key | 76 / 297 | 38 / 82 |
| Lookups in the burst | 658 / 1,021 | 381 / 500 |
| Scans and joins | 982 / 3,826 | 570 / 2,241 |
| The gateways' processor time, with the warm-up and the compiler | 166 s | 135 s |

The same for 60 s, with a worker and then a gateway killed and started again:

| | Before, load 61 | After, load 48 |
|---|--:|--:|
| Errors that did not say to retry | 4 | 0 |
| The slowest retry succeeded, after it was due | 5.7 s | 2.1 s |
| The slowest query that did not fail | 7.9 s | 2.4 s |

We could not bring about the 48 s here, so this does not show it cured. [On real machines](runs-on-real-machines.md#analysts) the slowest statement
under those faults later took 9.5 s, the lookups' p99 was 719 ms, and the aggregate on 400 workers 0.63 s.

`--find-rate --seconds 10 --seed 12`, with one gateway on four cores and no training: the lookups' p99 held at 80 queries a second and not at 100
before (load 85), and at 120 and not at 140 after (load 69). At 40 and 80 the old build's p99 was the lower, 165 and 408 ms against 242 and 834, while its
scans took about two to four times as long. A first heap of 1 GB on the gateway did nothing for bursts: 2 pauses of 203 ms in all, against 17 of 185 ms.

`count(*)` and `sum(id)` over 24 million rows on 60 workers that do not train, in 20 tasks; the second ten of 21 runs on fresh nodes:

| | Before, load 175 | After, load 157 |
|---|--:|--:|
| Median | 422 ms | 328 ms |
| Processor time for each query: the gateway | 608 ms | 352 ms |
| All workers, with their idling and compiling | 2,722 ms | 1,684 ms |

With rows as wide as the benchmark's, a task of 740,000 rows now spends about 45% of its worker's samples on the scan, 16% on
calls and plans, and 33% in the compiler. Nothing in the gateway's profile at 60 workers stood out as growing faster than the tasks.

`weft faults --seed 7101 --storms 0` on seven nodes, at a load of about 30: the longest wait for a read of the model was 1.6 s after seven
pauses, 1.0 s after two power losses, 1.5 s in four jumps of a clock and 0.7 s in three broken links. Those reads are small, and
so need no other node's tasks. A query that does have a task on a paused node waits until membership calls it dead: on the 60
workers, one that takes 0.6 s took 5.7 s.

So we ran it again with small queries spread out (seed 7102, a load of about 100, and crowds of clients on one key). Every rule held.
The longest waits for a read were 1.2 s after two kills, 6.0 s after four pauses, 5.6 s in two broken links and 5.5 s in two one-way cuts. Two
things were worse, and we changed both:

- 11.4 s under packet loss. Probably one connection was stuck in TCP's back-off while pings got through, so a call is now made again after 5 s.
- Up to 11 s **with no fault at all**, whenever a crowd sent 150 lookups a second to a gateway that trained. By our reading, its requests kept that node's
  quota in debt, and every task there waited 5 s for each turn. A task that has used under 30 ms now waits 2 s in all.

With both changes (9187190, seed 7103, small queries spread out, 16 faults, a load of about 40) every rule held, and the longest wait for a read was
5.8 s, in a broken link. It was 5.0 s after six pauses, four of them of the leader, 4.9 s under packet loss and 3.0 s in three jumps of a clock.

## A second reading

Someone who had not written the engine read it beside Trino's source. No way was found to repeat or drop a row across a restart. These were:

- **`TRY_CAST` turned a want of memory into `NULL`.** It swallows every exception, those of the [heap's guard](full-heaps.md) too. Casting 60 MB of control
  characters to JSON on a heap of 512 MB answered `NULL`, with no error. The functions that forgive now repeat the guard's refusal.
- **A write could be told to try again after it had committed.** The commit runs in a task, and that task can be failed from outside. Six pauses of a gateway under
  eight writers failed three `INSERT`s in this way, though none of them had got as far as its commit. Now the commit and the advice race for one flag, in `WriteOutcomes`.
- **Trino judges silence by the wall clock**, so a jump forward, or a long pause, ended every statement and task on the node. We could have given that error better
  advice. Instead `AbandonedQueryReaper` counts the seconds in which this node was awake and nobody asked, and nothing is ended that should not be.
- **The long waits "during pauses" were waits for a cold process.** In [the last run on real machines](fault-campaign.md#the-check-of-the-final-code), both pauses that
  missed the target began about two seconds before a restarted gateway began to serve. The reads at all gateways ended when that gateway's first ones did, in one case five seconds
  after the pause. Another restart, with no pause, held reads at the other gateways for 10 s. So a restarted node now gets no client's tasks from other gateways until it has run a
  query of ours (`NodeWarmup`).

The slowest read of a model just after a gateway's restart, in seconds; 0.2 to 0.4 is usual. Five nodes pinned to two cores each, all training, on one machine with a load of 50 to 130, three runs each:

| | Without a rehearsal | With one |
|---|---|---|
| At the other gateways | 2.5, 1.9, 2.2 | 1.2, 0.7, 0.9 |
| At the restarted gateway | 5.2, 3.7, 4.5 | 5.4, 4.5, 7.7 |

The restarted gateway's own clients gain nothing, and may lose, since it now rehearses while it plans their first statements. The 15.0 s on real machines were such a gateway's own.
Nothing was measured there again.

## Not done

- The scans that feed training are restarted after the same five seconds of silence as any other, however far they have come.
