# Sick and absent nodes

## The problem

A dead node cost little, and a slow one much. With 100 ms added to each large read of one node, a scan of 0.5 s took 15.8 s, although two healthy copies existed and `system.nodes` showed nothing.
A node could only [admit faults that it knew of](troubled-nodes.md), by fixed limits. No fixed limit tells a sick disk from a sound one behind a large model's tiles.

## One judge

Each gateway runs a pure `Judge` on the heartbeats, which go to all gateways anyway. So verdicts need no consensus, survive an election, and still flow when the leader's disk is the sick one.
A reply names only the nodes that are not well, and reading a verdict is a lookup in a map.

| Choice | Why, and what we passed over |
|---|---|
| Equal probes on every node: a read of 64 kB past the cache and a sync each second, and a megabyte each way every five | Real reads differ in size and in cache hits, so they cannot be compared. And a node that gets no work would give no evidence, and never come back. We did not build that design |
| A node stands out if it is 8 times slower than the median of the others (6 for links, and 4 for silences), and above a floor | A cluster that is slow everywhere blames nobody. A link that is a tenth as fast must be found |
| It must stand out for 8 s without a break | A busy node is fast now and then, and a sick one never. An average would convict for one long stall |
| A time that the node's own work explains is not held against it | A job may run on a few nodes only. A disk is excused by the bytes that the process has just moved, at 50 MB/s, and a link if a call of the node to itself is nearly as slow |
| 15 s of health clear it, doubled at each relapse. At most a third are blamed | Each change of verdict costs a job a new layout |

The limits were reasoned, and then tried on injected faults. They have not been tuned on failing hardware.

## Reads and writes

A read that takes five times the usual, and at least 40 ms, is raced by the next copy (`ReadRace`). A shorter timeout would have been simpler, but a call that times out closes all connections to its peer, and the late copy may be the only good one.
A blocked read of the node's own disk cannot be called back, so it runs on another thread and into another buffer. Small reads skip that while the disk has just answered in time.
From the system's cache, on three shared cores of a Zen 5, a read of 1 MB went from 113–144 µs to 232–259, one of 256 kB from 26–32 to 136–159, and one of 64 kB stayed at 12–15.
We could have spared large reads too while the disk is timely, but a disk that hangs in the middle of a scan would then hang the scan.

A write waits for a slow holder until the verdict, and then turns to another group. We do not race writes, because each stopgap group raises the chance that several failed disks make up one.
For the same safety a sick node still gets its copy if the file would otherwise have fewer, or lie in one rack. So on three nodes a slow disk still slows appends.

## What it gained

`weft bench analysts --sick`, with a dedicated gateway, five workers, a job and 6 queries a second, on eight shared and busy cores. A preloaded library slowed one worker's disk. Each cell is the p99 in ms of lookups, scans and appends in 30 s of one run, so for the last two it is the worst of 18 to 32.

| | Before | After, first 30 s | After, next 30 s |
|---|---|---|---|
| Healthy | 253, 787, 405 | | 2,154, 4,683, 3,215 |
| 100 ms for a read | 360, **4,577**, 527 | 2,059, 2,731, 1,921 | 459, 2,265, 880 |
| 300 ms for a sync | 325, 772, 552 | 523, 1,329, 2,140 | 348, 1,483, 623 |
| Paused for 3 s of 4 | 175, **3,434**, **3,249** | 114, 3,577, 3,363 | 180, 655, 259 |

A simulation ran on the same cores during the new build's run, most heavily at first, so only its last row compares well. The slow syncs did not show in the old build's run, probably because the appends went to a group without that worker.
The judge found each fault within about ten seconds, took the node back afterwards, and blamed no other node in spite of that load. The race and the verdicts were measured only together.

## Announced absences

An `Absence` is a record in the catalog that names the process which is to stop. Any other process of that node is its return. Gateways count its time on their own monotonic clocks.
The leaving node itself says when it has no job and no other gateway's task left, since no one gateway knows that.

At first an absent leader handed over at once, like a sick one. A restart of six nodes in turn showed what that cost: its successor began at the last commit, and computed over 180 iterations again.
So the leader now gives notice (`Succession`), its jobs come to rest at a commit, and then the lead passes. A commit alone would not do, since the jobs would train on meanwhile.
The notice ends after a minute, or a job with a distant `commit_every` would keep all others at rest.

### A gateway's own clients

`weft away` first waited only for other gateways' statements, so the documented restart of a gateway [broke its own](bugs/announced-gateway-dropped-its-statements.md). Waiting is not enough, since a busy gateway is never idle. It must also refuse.

| How to refuse | What a stock client does |
|---|---|
| An error, or 410 as a drained gateway gives | The statement fails, which is what the announcement was to prevent |
| A redirect to another gateway | Its address may be out of reach behind a load balancer, and clients may drop their password on the way. It ends anyway when the process stops |
| **503** | JDBC asks again until the port closes, and then fails with a statement that was never taken. A load balancer has seen `/ready` fail already |

The first plan was to mark the gateway with the header by which commands pass over workers. But operators run `weft away` on the machine that they restart, so the command would have locked itself out, and so would `--cancel`.
A header of its own now only moves the gateway to the end of a command's list. Statements that name `ANNOUNCE` or the tables of `weft status` are let in by their text, since the documented way in SQL has no header, and they hold up no stop.
A transaction and a load are several statements at one gateway, so theirs are let in and awaited. A `TRAIN` that waits for its job is not: it may wait all night, and the job does not need it.
Only the process that was announced refuses, so its successor serves at once. And a gateway serves on while all its fellows are away too, or a slip of the operator's would shut out every client.

### A rack

At 37 s each, 400 nodes take four hours to restart. A rack needed no rule of its own: each node is already judged as if all announced nodes were gone, for the catalog and for the copies of files.
So `ANNOUNCE RACK` writes all absences in one change, and the command waits for one reading in which no node waits for anything. Nodes that are down are left out, since an absence would stop the repair of their copies.

Six local nodes in three racks, each with a gateway, were restarted rack by rack beside a job and a client that loaded and counted. On very busy cores `weft away --rack` took 24, 6 and 8 s, and all 8 confirmed loads were there.
One load failed: it had chosen a gateway that was back, but still starting. Such a gateway now sends the same header as one that leaves.

#### Tried by someone who did not write it

The same six nodes were restarted rack by rack, the leader's first, beside a job that was sampling, loads, backups, and a JDBC client at each gateway with prepared inserts and read-only transactions.
`weft away --rack` took 12, 10 and 6 s. The job arrived at a quiet run's bits. No accepted statement failed, each of 78 confirmed inserts was there once, and all 22 backups succeeded.

- One load of 12 [was refused](bugs/command-failed-at-a-gateway-that-had-just-left.md), since the absence began between its look at `/health` and its first request.
- The choice of 503 had rested on a wrong belief: that JDBC also asks again while the port is closed. It does so only for a statement that was taken up. A client with one gateway's address therefore failed 14 to 20 times in its restart, always with a refused connection and no effect. It takes a load balancer to hide a restart.
- Reading the rule for an operator's statements showed that [a write could pass for one](bugs/write-passed-for-an-operators-statement.md).
