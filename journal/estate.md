# The night on large tables

## The question

**When each of 100 nodes holds four times its memory, how much of an hour goes into a published model, and what do the analysts see meanwhile?**

One machine cannot answer it. Its nodes share one page cache and one disk, so no scan waits as it would at 50 MB/s, and we have room for a few GB, not for 1.6 TB.
The model fits on no fewer than a dozen nodes, and a rack's restart means little unless it is ten nodes of a hundred, each with a share of the scan, the tiles and the copies.
Weft has never held more than 100 GB, nor trained on a large cluster for more than four minutes.

## The report

| Row | How it is measured | Target |
|---|---|---|
| Published rows, over the steady rate times the clock | The clock runs from `TRAIN` until the job has ended, judging included. A result that is withheld counts as no rows | 85% |
| `TRAIN` to the first iteration, over one pass | The pass sums the source's columns of both tables, without a join, on the idle cluster. The job is looked at once a second | 1.5 |
| Lookups' p99 | From when each was due, bursts included. One that failed counts as infinite, even if its retry succeeded | 100 ms |
| Wrong answers, lost writes, failed statements | Each failure is listed with its time, and the nodes that were then away or down | None by an announced restart |

The steady rate is the better of two: the night's best twelfth, and that of a short job after the night, without any load. The first alone would forgive what the analysts cost.
The mean of the night would also forgive its faults. The job alone comes last, so that it runs on warm nodes, and the night gains nothing from it.

Bytes are what the workers' processes read, with sockets and the page cache, and beside that what came from their disks. The engine's own counts leave out training's scans and last a minute, so the nodes got two metrics.

## The tables

| Choice | Why |
|---|---|
| Every value is a formula of its row's number, in SQL and in Java | The client must know every answer without a copy of the data. `generate_shipments` and `generate_sensors` have keys in order, cannot make one day alone, and have no rare label |
| A shipment has four readings, and they take 383 bytes together | 100 nodes then hold 1.4 billion shipments, and an hour learns from 0.5% of them. Positions and digests, which no query reads and which do not compress, are over half of the bytes. Narrower rows would take longer to make |
| One statement for each day of each table, thirty at once | One large statement would mix weeks in each file, and lose all to one failure. Each try first settles and counts its day, so a repeat doubles nothing |
| Days of whole millions | A split of `sequence` has a million rows, which make one file of 68 or 112 MB. Smaller files would be merged again |
| Lookups go to `under_way`, a bucketed copy of the last day's shipments | The year is in time order, and files have only bounds, so a lookup in it reads all tracking numbers. Buckets of a megabyte would be 150,000, with a file each for every day. **So the lookups' p99 says nothing of a lookup in the year** |
| The large model's weights are read, and a small model is scored | As in `analysts`. A scoring reads all 6 GB of weights, and one is due every eight seconds |
| The newest readings are asked for by a bound on their number | `ORDER BY read_at DESC LIMIT 10` reads the whole table, and nine of them a minute would be all that the disks did |

Of the scans, 2% ask for one customer's year, 18% for one's month, and 20% each for a day's shipments, an hour's joined with their customers, an hour's readings with their corrections, and the newest readings.
A correction adds to a value, so one that is applied twice shows. A write that fails is not sent again, and may be there once or not at all. Once any answer has shown it, it must stay.

Clients pass over a gateway whose `/ready` fails, as a load balancer would, and ask that every 50 ms. Unlike those of `analysts`, they share results, since users do by default.

## Rehearsals

Five workers of one thread and three gateways shared eleven cores of an Intel Xeon (Emerald Rapids) whose load was over 100. So only processor time and counts mean anything.

| Days | Shipments a day | MB a core-second, before copies |
|--:|--:|--:|
| 365, on three workers | 2,055 | 1.7 |
| 4 | 1,000,000 | 10.7 |

Both began on cold nodes, and count all that the workers did, with taking the two further copies. Small days cost their statements, so a rehearsal should take few days. At 10.7, 16 GB a node take 500 s.
Eight at once on one node of 3 GB did not run out of memory. A client that was killed with twelve days under way was started again, and the counts were right.

On the four days, a job of 270 s had a rack restarted with notice during its scan, then the leader, and then a worker killed. All 1,830 answers were right, and 282 appends and five corrections were there once.
The held-out loss was 0.028, where a constant has 0.031. On 130,000 shipments the same label is overfitted within seconds, and the result is rightly withheld.

One append failed in the leader's restart: [`/ready` lagged behind the refusals](bugs/gateway-was-ready-while-it-refused.md). A statement can still fall between two probes, in roughly one restart of fifteen.
It then shows as "Error fetching next", since the driver repeats a 503 at the same gateway, and it counts as failed.
After that fix, a job of 130 s on 350,000 shipments had its leader restarted with notice and a worker paused for 25 s, beside 1,000 corrections a minute. None of its 892 statements failed or was wrong.

## Two runs on 100 machines

The machines were virtual AMD EPYCs with VNNI, of one core and 4 GiB, with disks capped at 48 MiB/s. Their hosts withheld about a tenth of their time. The tables had 1.25 billion shipments and 5 billion readings, which is 14.3 GB a node with copies.
That is short of the 16, since we stopped filling after 15 minutes. `CREATE MODEL` took 70 s before the disks were capped. **Neither run lasted the hour.** We stopped the first to take the mends of the sections below, and the second had 36 minutes.
Both had all four faults. The second went on from the first's model, and has nothing of [stopping early](stopping-early.md) or [row order](row-order.md). The mends came together, so no gain here belongs to one of them alone.

| | [8ee9531](runs/20270110T132359-estate-8ee9531.json) | [d477f15](runs/20270110T141133-estate-d477f15.json) | Target |
|---|--:|--:|--:|
| Published rows, over the steady rate times the clock | 34% | **59%** | 85% |
| Rows a second in the night; alone afterwards | 345; 1,015 | 537; 907 | |
| `TRAIN` to the first iteration, over one pass | 6.2 | **3.0** | 1.5 |
| The same, alone afterwards | 1.9 | 1.3 | |
| Lookups' median and p99, ms | 40, 3,798 | 27, **708** | 100 |
| Wrong answers; lost writes | 0; 0 | 0; 0 | None |
| Failed statements; of them, by an announced restart | 328; at least 2 | 5; 0 | None by a restart |
| Attempts | 19 | 5 | |
| A pass: seconds, and GB from the disks | 85, 294 | 80, 130 | |
| An append's median, and a correction's, s | 1.5, 17.5 | 0.25, 11 | |
| Held-out loss, where a constant has 0.031 | 0.0263 | 0.0263 | |

The held-out loss did not fall between iterations 100 and 266, so this label says nothing of what further rows are worth.

**Three targets are missed.** This is where the second run's 2,210 s went.

| Phase | Seconds | What it waited for |
|---|--:|---|
| Until the first iteration had ended | 238 | The scan, beside analysts and a rack's restart |
| Iterations before the silent rack | 11.3 each | The busiest node, which worked for 10.7 s. The mean node computed for 3.6 and served its links for 2.6 |
| While it was silent, on 90 nodes | 16.8 each | The busiest node again, at 15.8 s. Repair was running |
| After it had come back | 12.9 each | The same, at 12.2 s. The job grew into ragged grids on all 100 |
| From the last commit to the end | About 50 | Judging, whose float32 sums are [slow on these links](starts-and-ends.md) |

Alone, an iteration took 9.0 s, and 8.1 after the first run, where the planner expects 5.8. We do not know whether the second build or the hosts made that difference. So analysts and faults cost a quarter of an iteration's rate, and uneven machines more.
Each of the four faults cost one attempt. The five failures came within 16 s in which one gateway logged pauses of up to 1.4 s, with no fault of ours. From the leader's restart on, the p99 of lookups outside bursts was about 300 ms.

**Wrong guesses.** We expected the tables in 500 s, and they took 890 for nine tenths. We expected the faults to cost most, and the first run lost more to disks that were merely busy.

## The whole hour

The question was the same, for the build that has row order, early stops, the quicker end and the filter in parts. It lacks [the dither](dither.md), which changes an iteration's time by about 1%.
[It ran](runs/20270110T165620-estate-6599e6e.json) on 100 new machines of one **Zen 5** core, with the same disks. They were much quicker than those above, so the shares compare and the rates do not.
The tables had 1.39 billion shipments, and took **13.6 GB a node,** which is 3.2 times a machine's memory and not four. The new encodings had shrunk a shipment from 383 bytes to 325, and the benchmark now allows for that.

| | The second run | The hour | Target |
|---|--:|--:|--:|
| Published rows, over the steady rate times the clock | 59% | **72%** | 85% |
| The same, by the night's own best twelfth | | 81% | |
| Rows a second in the night; at best alone afterwards | 537; 907 | 1,254; 1,740 | |
| `TRAIN` to the first iteration, over one pass | 3.0 | **2.4** | 1.5 |
| The same, alone afterwards, for a short job | 1.3 | 1.1 | |
| Lookups' median and p99, ms | 27, 708 | 30, **391**; outside bursts 278 | 100 |
| Wrong answers; lost writes; failed statements | 0; 0; 5 | 0; 0; 0, of 24,858 | None |
| Attempts | 5 | 6: one for each fault, and one to line the grids up | |
| A pass: seconds, and GB from the disks | 80, 130 | 65, 100 | |
| An append's median, and a correction's, s | 0.25, 11 | 0.19, 5.7 | |
| From the last commit to the end, s | About 50 | 13 | |

**Three targets are still missed.** The rack was restarted 45 s into the scan, a worker was killed in the eleventh minute and the leader restarted in the nineteenth, and a rack was silent for five minutes from the thirty-first.

| Iterations | Count | Seconds each | Arithmetic | Links, queries and saves | The slowest node | The round trip |
|---|--:|--:|--:|--:|--:|--:|
| Until the kill | 73 | 6.62 | 1.87 | 1.64 | 2.50 | 0.56 |
| Between the leader's restart and the silence | 127 | 5.55 | 1.82 | 1.35 | 1.97 | 0.40 |
| On 90 nodes, beside repair | 61 | 7.17 | 1.90 | 2.10 | 2.50 | 0.63 |
| From then on, on all 100 | 233 | 5.76 | 1.74 | 1.40 | 1.85 | 0.74 |
| Alone afterwards | 34 | 5.15 | 1.85 | 1.20 | 1.63 | 0.47 |

Of the 28 points that are missing, the scan took 4, and the steady rate's being the best stretch of the job alone about 8: that job's own mean was 1,590 rows a second. Analysts, repair and the faults took the rest.
The five checks took 27 to 38 s each, beside training. The second job's end scored its result in 10 s, and then only 148 rows more for the comparison, in 1.6 s.

## Disks at their limit

In forty minutes on 100 machines, whose disks move 48 MiB/s, the job lost its catalog, a scan and thirteen attempts, with no fault behind any of them. The cures below were built before the second run, from the first one's logs and counters, unit tests, and one quick disk.

| What was seen | Cause | Cure |
|---|---|---|
| "The catalog is unavailable", at least three times, one of which cost an attempt. The worst lookup took 2.9 to 6.6 s during each of four saves, and mostly under 0.8 s between | A save gives each disk two files of 200 to 260 MB, and syncs each at once. The witnesses' syncs wait behind those ten seconds, and every read of the catalog waits for the change under way. A change had 30 s for slow disks, but a read had 5 | `WriteBehind` syncs a large file in steps of about 0.2 s. A read waits up to 30 s while the leader says that witnesses answer but still sync |
| The scan began again after that | Probably its first piece could not be recorded, and went with its lease | The record is tried for as long as an outage counts as short |
| Nine nodes were "stuck" for a second, ten seconds into the second stage | Probably the stage's filter: all nodes fetch it from three, one thread reading and the others waiting for its lock. No dump shows it | Threads are stuck only if no piece of a file has reached any of them for 10 s. The wait for a filter frees the engine's thread |
| "Its disk reads slowly" (26 to 398 ms) or "syncs slowly" (4 to 12 s), during repairs and third copies. This cost twelve attempts | A probe was excused only by arrears, which build up above 50 MB/s. Readers wait for the disk, so at 48 MiB/s there are hardly any. Written bytes were counted as they arrived, long before their sync | A disk that has lately moved 25 MB/s is excused probes of up to 2 s. A sick disk that still moves so much is then not found |
| "Has not returned in 1459 s" | Trino counts from the clock's zero until a node has first answered | That logger is off |

We first blamed the scan's reads for the witnesses' syncs. The times of the tiles' files showed that it was the saves. The guest's own counters show no queue at all (1.1 ms a read), so its depth is inferred from the probes: up to 12 s behind writes, and 0.4 s behind reads.
Steps alone would have made the verdicts worse, since a writer that waits for its disk has no arrears either.

### Steps

A fixed step of 4 MB would cost a quick disk hundreds of flushes a second, so it follows the disk, from 4 to 64 MB. Stepping only through the last sync would not do, since Linux begins to write by itself at a tenth of free memory, which is 200 MB there.
A writer waits for a step for a second at most, so a sick disk cannot make an upload time out. A draft that its writer does not keep now reaches the disk too, once it is larger than a step.

Two files of 230 MiB were written at once beside a loop of small syncs, on an Intel Xeon (Emerald Rapids) with a shared disk of about 2 GB/s, old and new in turn.

| Nine runs each | Both files, ms | Worst small sync, ms |
|---|--:|--:|
| One sync | 279 to 365 | 102 to 191 |
| Steps | 284 to 377 | 48 to 88 |

### Read-ahead

A pass read 180 GB in the processes and 294 GB from the disks. Those have a read-ahead of 8 MB, and Linux takes the second request of a chunk for the start of a stream. Chunks were read through the store from a cold file on the disk above, three times each.

| Chunk | Fetched over wanted | With exact requests | Time, ms | With exact requests |
|---|--:|--:|--:|--:|
| 100 kB | 2.58 | 1.71 | 40 to 44 | 103 to 138, with the first native call |
| 700 kB | 1.43 | 1.16 | 115 to 159 | 127 to 146 |
| 2 MB | 2.90 | 1.07 | 119 to 136 | 92 to 105 |
| 8 MB | 2.51 | 1.01 | 106 to 117 | 110 to 127 |
| The whole file | 1.05 | 1.00 | 115 to 125 | 280 to 319 |

What is left is the checksummed unit of 64 kB. Exact requests ("Fetch from the disk only the bytes that a read wants") lose on a quick disk, so they are made only while readers wait for a tenth of the time.
At first one read of 20 ms turned them on, which happened in two runs of three. Now the whole file takes 117 to 120 ms again. `POSIX_FADV_RANDOM` fetched as little, but took 184 ms where `WILLNEED` took 125.

### Left

- A read still waits for a change that no majority of witnesses can have confirmed yet. Sparing it that would take lookups out of the saves altogether, but changes the argument about resumed leaders.
- At least twice a job left a node that was well by then. That has [since been mended](starts-and-ends.md#a-node-that-recovers-before-it-is-left).
- Every node still fetches the whole filter from three.

## Analysts and writers

These are from the first half hour of the first run on 100 machines, which had none of the changes below. The second run had them all, and refused no append. Times are medians in seconds, and each column is one stretch of that run.

| | The first minutes of the source's scan | Its join, which kept failing | Six minutes of iterating, with saves and a kill |
|---|--:|--:|--:|
| An append of 200 rows | 10.5, and a third refused | Two thirds refused | 0.23, and 15 of 360 refused |
| An hour's shipments, joined | 5.9 | 29 | 1.3 |
| 1,000 corrections | 58 | 54 | 13 |
| A lookup, and its p99 | 0.08, 2.8 | 0.07, 0.9 | 0.02, 3.5 |

No answer of the first 11,997 was wrong.

**Appends** were created in the engine up to 14 s after they had arrived, and then ran in 0.4 s. [They waited behind the pace](bugs/appends-were-refused-beside-a-job.md), which was at its slowest since [clients paid for the scan](bugs/clients-paid-for-the-sources-scan.md).
We first thought that the quota should lapse while a job waits for its source, since one worker was then 85% idle. But we never saw that this worker was in debt, and one of a hundred sets the pace. So that was not built.
Nor was a pace that weighs each node's debt by the share of statements that go to it. That is the next thing to try, if joins still wait.

**A correction** must read the row group of each of its rows, with all columns. By arithmetic that is 1,000 times 15 MB, or 3 s of every disk at 48 MB/s. Beside the scan it shares those disks, and a node in debt gives it a twentieth of its core.
Reading less would take shorter pages with an index of their places, which our files lack. We did not change that.

We did find a cliff just beyond the benchmark: a list of 1,001 keys became one range, which is the whole table. The limit is now 100,000. In `ManyKeysTest`, 3,000 keys leave the file between them unread. We did not time the planning of such long lists, and a join's keys still become one range beyond 1,000.

**Lookups.** Their worst seconds came in bunches of five to eight, during saves. A snapshot waits for any commit that a follower has synced, and that waits for three witnesses' disks. With an append each second, one is nearly always under way.
In the scan, even the fastest of a burst on one cached key once took 0.37 s, which also points to the catalog and not to the file.

| Option | Verdict |
|---|---|
| Serve witnesses' calls on platform threads, and not on a worker's one carrier | Built, and reverted ("Serve the calls to witnesses on platform threads"). The p99 was 156, 40 and 74 ms without it, and 55, 40 and 112 with it. The medians were equal |
| Let a read pass an entry that four of five witnesses say they lack | Not built. It would free most reads from slow syncs, but changes the proof for resumed leaders, and needs the simulation and a second reader |
| Fetch only a bucket's pages, and not its megabyte | Not built. The gateways cache 250 MB of some 380, and the median is already 20 ms |

The trial had three dedicated gateways, and three workers on one core each of a busy Xeon (Emerald Rapids). One client looked up uneven keys for 20 s beside four large aggregations, on the two builds in turn.
That load keeps the cores busy, but may not fill the carrier's queue as 90 peers do. Twenty aggregations overloaded both builds, and gave no figures. So the idea is unproven, not refuted.

## A join that a busy node failed again and again

Once the source's stages were set aside, the query that joins them failed eight times in two minutes, each time with "no answer in 1750 ms" from one of the workers, seldom the same. The ninth try got through by luck, in 55 s.
In those minutes four workers were also judged down, for 0.2 to 3.4 s.

### Why a worker was silent

We came too late to watch it, so the cause is inferred from counters.

| Guess | What we found |
|---|---|
| Collections of a full heap | No. Two of the failed nodes had collected for 11.5 s in twelve minutes, with 7 and 10 full collections of half a second |
| Page faults on a saturated disk | Hardly. One had 4,597 major faults in all, but only a handful on the threads that carry calls |
| The one thread that carries all calls starves | Yes. It waited for the core four to eight times as long as it ran, beside compilers and queries, with a tenth of the machine's time stolen |
| The pings themselves | Very likely. Two failed nodes had accepted 8,120 and 7,025 connections, of which 1,025 and 892 were reset. Two others had accepted 2,506 and 3,667, with 164 and 292 |

A read of pages waits a second for news, and is overdue after 1.5 s. Each overdue call then pinged for itself, and since the pooled connections were all in use, over a new one, whose handshake passes the carrier's queue several times.
So a node that was half a second late got hundreds of handshakes from its hundred readers. Each ping that timed out closed that peer's idle connections too. Answers to the caller's other calls did not count.

A client's statement would have got more patient with each restart. A scan is begun anew instead, so it always had five seconds, and it failed the moment that any node was judged down. It is cut into pieces of four seconds or more by an estimate, and the join kept none.

### What changed

| Change | What it gains by itself | Cost |
|---|---|---|
| Overdue calls to a node share one ping, and any answer from it is a sign of life | 20 overdue calls make one ping. Not measured on many machines | None |
| A node that takes connections, and whose heartbeats arrive, gets 30 s more | A busy node fails no query. A cut link takes no connection, and a paused node sends no heartbeat, so both still cost five seconds | A node whose calls are stuck for good is found after 35 s |
| After a gateway has lost one scan to a node, its scans wait 19 s for a silent one, and after two 33 s, whatever the judge says. It forgets in half an hour | See below | A second silent node in that time holds a scan up for so long. A killed one is still noticed at once, by its closed port |
| The steps after a scan's query outwait ten seconds of "down" | Seen only in a unit test | Those ten seconds, if the node stays silent |

Four workers of one thread were paused in turn, for 7 s in every 11, under a source of one query that cannot be cut. Before, eleven tries of eleven failed in two minutes. Now the first fails, and the second ends after 49 s, through four pauses. Each ran once.
A source of five seconds got through between two pauses even before, so our first trial showed nothing.

A fixed, long patience for all scans was the alternative. It would make every first silent node cost that long, and we expect most silent nodes to be lost ones.
Not done: smaller pieces for the join, and fewer calls in an exchange between all nodes.

## The leader's announced restart

**`weft away` failed by the handover that it had caused.** A new leader reads every manifest before it knows the state of the files, which took about ten seconds, and `system.nodes` waited for eight.
It now waits for a minute while the leader says that it is counting, and the command outwaits an outage of ten. Null columns would be quicker, but a script that sums `missing_copies` would take them for none missing. The old leader's last status would be as misleading after a while.
The count still reads one manifest at a time, so on 400 nodes it may take longer than that minute.

**Two lookups went to the gateway that was away,** 17 s after its announcement. A save had stalled the catalog for three seconds, and `/ready` reads the catalog. We infer that the probes of all gateways timed out, on which the client stays with the gateway that it has.
A gateway that knows a leader now gives its last answer once the read has taken half a second. With all witnesses paused, `/ready` took 0.5 s once and then 0.05 s, where it had timed out after 2 s. With the other gateways paused, it said 200 for about two seconds more, and then failed as before.

## The cures, tried by someone who did not write them

Three gateways and three workers of one thread, each in a network namespace, shared fourteen cores of a Xeon (Emerald Rapids) at a load of over 100. Each trial ran once. **No answer was wrong, and no confirmed row was lost.**

| Fault or load | What happened |
|---|---|
| A query of 1 to 2 s is sent just after a worker is paused or cut off, its link to the gateway is cut one way or both, or the leader is paused | It took 5.1 to 5.5 s in all five cases, and 0.8 s after a kill |
| A follower, and then the leader, is cut off | `/ready` said 200 for 2.1 s more, and 503 at 5.5 s. Each later probe takes 5 s to fail, as before |
| All witnesses take 3 s for a sync, and the leader is killed | One read failed after 5 s, and reads were back after 10. The others took up to 4.5 s. An append across the kill took 32 s, and was there once |
| The same with 8 s | **There was no leader in the 18 s until the disks were quick again,** and every statement failed meanwhile. We did not wait longer |
| Only the steps of a sync fail, on all nodes, during a write of 100 MB | With "no space" in four steps the write still succeeded, and its checksum was right. With nine I/O errors it failed, named a disk, and left no row |
| One worker takes 1.5 s for a sync, while tables of 100 MB are written | It was sick after 9 s. We did not measure whether its own disk moved the 25 MB/s that would excuse it |
| Twelve clients send appends of 90 kB without a pause, under one name and under twelve | Another user's lookups took 0.12 and 0.23 s at the median, and 0.9 s at worst. Alone they took 0.05. Nothing was refused |
| Lists of 50,000 keys, in `IN`, `NOT IN` and `DELETE`, as numbers and as text | All right, in 7 to 8 s. On one node with 200 buckets they took 9.8 to 16.6 s of a processor, and 10.1 to 16.2 before the limit was raised |

**Only a leader can say that witnesses are slow,** so the half minute does not hold during an election. By reading, that can need three syncs of a witness in a row. Calls then fail after five seconds, and the error calls the witnesses absent.
That is older than the cures. We only corrected the design page, and added to the manual that busy disks get slack, and that `/ready` lags behind a cut.

Not tried: a node whose calls are stuck while its heartbeats arrive, the patience of scans, and disks that are really at their limit.
