# Nodes that are up and cannot work

**The problem.** We judged nodes by their heartbeats, and jobs by their iterations. So a leader with a full disk stayed leader and committed nothing, since it drafts each version's manifest on
that disk. A node whose query threads all spun was `/ready`. And a job whose source stood still was `running` at its last speed, because sampling may rightly take an hour and had no limit.

## One report, and everyone who places work reads it

Each node watches its own disk and query threads, and says what it finds in its heartbeats. The leader, the job's driver and the SQL scheduler avoid such a node. We had relied on
failures instead: a job banned the node that could not save, tried it again after 20 s, and paid an attempt each time.

| For a leader with a bad disk | Verdict |
|---|---|
| Step down, and let the others elect | Not built. It can win again, and keeping it out of elections could leave no leader at all |
| **Hand the lead to a gateway that says that it is well** | Built, with Raft's own transfer. If none is well, the leader stays, so that someone can drop a table |
| **Draft small files in memory, for other nodes to keep** | Built too. A cluster with one gateway has nobody to hand over to, and clients of the old leader still write |

With `weft faults --seed 1 --nodes 5 --storms 0 --kinds full-disk-leader,failing-disk-leader` at adcab20e, on a busy machine, the longest wait for a commit was 3.5 s, after each of two full disks, and 3.5 s at worst after three halted ones.
The same fault breaks `RECOVERS` on the nodes of 834be45: nothing was committed for 185 s, until the disk was emptied.

A gateway cannot leave itself out of Trino's list of nodes, so a large write through it still failed, when its own share outgrew the memory for drafts. `WarmNodeSelector` now gives it no stage that another node can run.
That showed that the others still sent it copies until one was refused, so gateways now pass it over for those too.

Stuck threads move no lead. A new leader costs every job an attempt, and a client must not be able to cause that. We count threads that one split has held for ten seconds, rather than send
a test query: under a heavy load a test query would be late too, and the node would be taken out just when it is needed. Since [admission](admission.md), a client's expression
cannot hold those threads. A read that hangs still can, and so can an endless expression in a model's source.

## A stall is the absence of progress

A time limit on sampling would either fail large sources or notice nothing for an hour. So the driver follows the rows that its queries have moved, through `ProgressWatch`, and says `stalled` after 20 s
without one. It only says so. A long sort also moves no row, and to restart it would never end.

## The sample tables' text

Jobs that read `tpch` sometimes sat in "Java heap space" on small nodes. The generator wants one array of 300 MB, and the serial collector keeps such an array in two thirds of the heap, beside all else that is old.
Smaller arrays would fit, but would fill a heap of 580 MB to where queries are stopped. So the text is now written in pieces to memory outside the heap, which is not counted in `--memory` and is freed soon after the last query.
On a node with `--memory 1536M --threads 1`, a query of `tpch.tiny.orders` failed both times before (834be45), and succeeds now (28845bd9).

## Reads that took 40 s in a partition

This had been seen once, with the leader and a worker cut off. `--kinds cut-leader-and-worker` showed it every time. We had guessed at the election, but those two held both copies of a block, so no answer was possible. The
reader asked each for a second, twice, and the statement was tried six times. Now a holder that is known to be down is asked once, for 0.3 s. With seed 2 on five nodes, the error that says to retry came after 30 to 42 s
before, and comes after 10 s, or up to 18 s for a read that was under way when the cut came. Six of the ten are the pauses between restarts, which let a statement outlast a short outage.
