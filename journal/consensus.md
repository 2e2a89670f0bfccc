# Consensus: Ratis for the log, and our own rules at its door

**The problem.** The catalog needs one order of changes that survives the loss of a gateway. We did not want to write Raft. Apache Ratis
is in Java, runs under Ozone and IoTDB, and shares a class path with Trino; in a trial before we began it committed in
2.4 ms. The state machine on top is a generic versioned key-value map with conditional transactions, so that it stays
small and pure, and tables, models and jobs keep their own rules.

## Ratis's messages travel over our own calls

| Option | For | Against |
|---|---|---|
| gRPC, the default | Best trodden | Authentication means certificates. No place to refuse a vote |
| Ratis's plug-in interface, over our calls | The same handshake as every port. Every message passes our code | About 250 lines, and Ratis's plain appender, which sends one batch at a time |

The second reason decided it. We did not measure gRPC on this code.

## A voter that forgets

A and B commit; B comes back with an old or empty disk; B elects C, which never heard of the commit. Or B helps to elect
C, forgets, and helps the old leader A to commit something else. Ratis discounts only votes from empty logs.

We considered giving an empty disk a new Raft identity, as etcd does. That needs a working majority for every return,
and does nothing about an old copy of a disk, which keeps its identity. So a voter is an address, and every start is
treated as possible amnesia, in the manner of Viewstamped Replication's recovery. The gateway first finds a *bound*, a
term and a log position beyond which it cannot have promised anything (`RejoinRule`):

1. From a majority of caught-up others that includes the leader of their highest term. Any majority that it was part of
   shares a member with this one. The leader is needed because it may still be counting a lost acknowledgement of an
   entry that nobody else has.
2. Or from all the others. Each commit and election reached a majority, so if only a minority of the disks have
   forgotten, somebody remembers. Nobody may be left out, for that may be the one.

Until then it accepts nothing. After that (`VoterGate`) it follows no leader below the bound's term and votes in no term
up to it. Under rule 1 it votes only once its log has reached the bound. Under rule 2 there may be no leader to copy
from, so it votes, but only for a log that reaches the bound. Either way it acts as a voter that remembered would, or
more strictly, so Raft's own proof applies.

One hole remains with five gateways: a candidate that was not asked may hold our forgotten vote, and complete its
majority after we have asked the others. So votes count only within 1.5 s of an election's start, and a gateway that has
not heard from everyone waits 2 s before it asks. This is the one place where safety leans on time, and only on the
rate of monotonic clocks.

The price: with one of three gateways dead, a restart of a second stalls until an operator acts, unless there are [workers to witness](witnesses.md), which came later. We prefer that to a
silent loss. With the rule switched off, all three forgetting scenarios in `GatewayFailureTest` fail.

## A voter that is there twice

The rule above takes a gateway's earlier life to be over. After a machine is cloned it may only be paused, and then both answer to one
address. `ClonedGatewayTest` gives each half of the other gateways: both halves had a majority, and one read a value that the other had replaced.

| Option | Verdict |
|---|---|
| The clone looks for the original as it starts | Already done for another address. A paused or cut-off original is not found |
| Vote by node id, or by a token on the disk | The clone has the same disk |
| **Number the lives at each address, and count only the latest** | Built: `Incarnations` and `QuorumCaller`. The idea is that of crash vectors (Michael, Ports, Sharma and Szekeres, 2017) |

A rejoining gateway already questions a majority of the others, so they learn of its life before it promises anything. Every vote, append and question
carries all the lives that its sender knows, and the caller discards an answer if either end has a successor. With five gateways that is not enough: a candidate
may count the original's vote first, and hear of the clone only with the next. So an election, a read's confirmation and a rejoin's questioning are void if a new life
was heard of meanwhile. No test arranges that order. It also covers the forgotten vote above, whose window we keep as slack. The lives are also kept on disk, since all the others might restart while both run.

A superseded replica starts again as a new life. Stopping it for good would be tidier, but a delayed message of a dead life can outrank a living one that began on an empty disk.

What cannot be fenced is a copy of the running process. Both then have the same life and the same memory, and no message of one differs from what the other could have sent.

## What we found in Ratis 3.3.0

- **Its linearizable read can be stale.** We had planned to set `read.option=LINEARIZABLE` and be done. But the leader
  skips the round of heartbeats if its commit index was confirmed for an earlier read (`ReadIndexHeartbeats`). With that
  option in place of our code, `aLeaderThatIsCutOffStopsAnsweringAtOnce` fails: the isolated leader answers. A paused one
  would do so after its successor had committed. We confirm the read index ourselves, with a fresh majority each time.
- **The leader never lowers its record of what a follower holds.** When a follower reports less, we restart its appender.
- **Images that arrive back to back race.** The chaos test, once it took an image every 64 entries, left one gateway
  unable to catch up for 90 s. We could not make that happen again, but at one image every 8 entries we saw a second
  image deleted from under the loading of the first, and the code also allows the second load to be lost. We now take
  images one at a time, and restart a replica that reaches its leader but makes no progress for 8 s.
- **A replaced leader took 5 s to step down**, in two of four pauses, through a cycle between a lock and its appenders.
  The transport now reports the later term without that lock.
- Defaults that we change, each with its reason, are in `RatisSettings`.

### Ratis's fixes since 3.3.0

One of them was [a loss of ours](bugs/follower-acknowledged-an-entry-and-voted-against-it.md). So we went through the titles of all that changed its server up to 4e7e63cf5, and read those that might bear on safety.
3.3.1 has none of the ones below but RATIS-2661, which would write a further file of voters into a folder that `CatalogFolder` surveys and mends. We stay at 3.3.0. Only the first row was shown by a test; the rest is by reading.

| Fix | The fault | Here |
|---|---|---|
| RATIS-2644 | A follower acknowledges entries after it has voted in a later term | Mended, and more strictly: votes and later leaders wait until the entries are written |
| RATIS-2761 | An election takes the wrong lock, so its new term and its own vote race with another's request | That request ends the election, which then counts for nothing. A term that is saved out of order is like an old disk, which no start trusts. An acknowledgement now looks at the term again |
| RATIS-2906 | After a cut of the log, or for its first entry, a write counts as done before its sync | Only if another write is queued behind it. We take one message at a time, so its last entry is synced before it is done |
| RATIS-2902 | An image drops queued writes, and errors beneath the last write are ignored | Images wait their turn behind entries, and `Follower.cutFrom` checks its cut |
| RATIS-2645 | A server goes on after its term could not be saved | A term on the disk is never trusted: `RejoinRule` or the process's memory gives it. `Watchdog` ends the candidate that is left without a thread |
| RATIS-2646 | A leader steps down late, or not at all, when a follower has a later term | The refusal is never counted, and each read asks a quorum |
| RATIS-2843 | A leader that is being removed keeps a follower's old match index | Ratis is shown only what `CommitGate` has confirmed |
| RATIS-2821 | The next index is read twice for one message | Only the appender's own thread moves it |
| RATIS-2717 | An entry within 8 bytes of the limit of 2 MB cannot be read again | Ours end at 1.25 MB |
| RATIS-2719, 2731 | Closing can deadlock | `ReplicaCloser` has the first. The second needs a failed apply during a close, and costs time |
| RATIS-2647, 2845, 2846, 2872, 2854, 2795, 2500, 2806, 2814 | Asynchronous syncs, leases, Ratis's own reads, notified images, listeners and its cache of retries | We rely on none of these |

## Measured

Three gateways and a worker as separate processes, each pinned to one core of a 32-core machine that other work kept
busy (load average 30 or more), over loopback; 800 operations each. The tails are mostly that other work.

| From | Commit, p50 / p99 ms | Linearizable read, p50 / p99 ms |
|---|---|---|
| The leader | 1.4 / 9.1 | 0.14 / 3.8 |
| The followers | 1.8 / 11, 2.2 / 13 | 0.37 / 8.0, 0.35 / 6.8 |
| A worker | 3.2 / 40 | 0.51 / 7.7 |

Elections time out after 1 to 1.5 s. With four threads computing and allocating on every node's one core for 40 s,
there was no election and no node was thought down; a worker's commit took 9 ms (p99 34). After kill -9 of the leader a
worker committed again in 2.6, 1.1, 1.6 and 2.4 s.
After a pause of the leader it took 2.1 s, four times out of four, and the old leader served again 0.1 s after it woke.
Before the step-down was mended, and with a longer timeout at the worker, those were 1.6 to 5.1 s and up to 5.1 s. A
pause of 70 s, which by default closes a Ratis server, was survived like the short ones.
