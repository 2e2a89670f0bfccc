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
We have not seen whether thirty statements keep 100 nodes busy. Eight at once on one node of 3 GB did not run out of memory. A client that was killed with twelve days under way was started again, and the counts were right.

On the four days, a job of 270 s had a rack restarted with notice during its scan, then the leader, and then a worker killed. All 1,830 answers were right, and 282 appends and five corrections were there once.
The held-out loss was 0.028, where a constant has 0.031. On 130,000 shipments the same label is overfitted within seconds, and the result is rightly withheld.

One append failed in the leader's restart: [`/ready` lagged behind the refusals](bugs/gateway-was-ready-while-it-refused.md). A statement can still fall between two probes, in roughly one restart of fifteen.
It then shows as "Error fetching next", since the driver repeats a 503 at the same gateway, and it counts as failed.
After that fix, a job of 130 s on 350,000 shipments had its leader restarted with notice and a worker paused for 25 s, beside 1,000 corrections a minute. None of its 892 statements failed or was wrong.
