# What a source costs

## The problem

The aims for reading a source had been measured by hand, once each, and those under restarts not at all. The largest tables had 2.6 times the nodes' memory.
`weft bench source` now measures them through SQL, on the tables of [`estate`](estate.md): shipments joined by scattered text with the aggregates of four readings each, a label of 0.5%, the last twelfth held out, and default options but for a tiny network.

## What it found

Three workers of 1 GB and three dedicated gateways, on eleven cores of an Intel Xeon (Emerald Rapids) with a load of 60 to 130 on its 32. A job takes 0.25% of the rows. Each figure is over that of a query which sums the same columns,
run just before. Bytes are all that the workers read, also from sockets and temporary files. The times are of whole statements of 4 to 10 s, with the page cache warm, so trust the bytes.

| 10.4 million shipments, 4 GB on each worker | Bytes | Processor | Time | Aim |
|---|--:|--:|--:|---|
| `TRAIN` | 1.26, 1.14, 1.26 | 1.12, 1.26, 1.23 | 1.94, 2.04, 1.79 | 1.3 in bytes, met; 1.5 in time, missed |
| `FOR n EPOCHS` | 2.47, 2.41, 2.41 | 2.56, 2.77, 2.43 | 3.5, 5.1, 3.3 | 1.3; see [below](#epochs) |
| `CREATE MODEL` | 1.35, 1.35, 1.35 | 1.45, 1.64, 1.38 | 2.0, 2.3, 1.8 | 1.3, missed |
| Shipments alone, a holdout and no `id` | 2.27, 2.46, 2.23 | 4.3, 3.3, 2.6 | 3.1, 4.6, 2.1 | 2, missed |

| 2.2 million shipments, one run | Bytes | Processor |
|---|--:|--:|
| `TRAIN` | 2.28 | 1.18 |
| `FOR n EPOCHS` | 3.96 | 4.48 |
| `REFIT` | 4.69 | 3.43 |
| `TRAIN` with a `sample_weight` | 10.3 | 14.5 |

A job reads 220 to 240 MB more than the query at both sizes. That is its 33 MB of stages, moved about six times, and its spool. So the small join's miss is a fixed cost, of the pilots and the held-out rows, and no second read.

After a change of leader, the logs showed no further scan, in the two runs in which we counted them.

With a slow filter on the readings, a job on the small tables took 1.53, 1.62 and 1.05 times as long while its three workers were restarted in turn, each after `weft away`, and had the quiet one's fingerprint. Three restarts were begun in each.
The aim is 1.5, but so is the limit while one worker in three is away, and other builds shared the cores.

## Epochs

The tables show the count for `FOR n EPOCHS` as a pass of its own. The statement now makes the job's first pass instead, for the guessed rows and 2% more, and hands the spool and the held-out rows to the job in the transaction that records it.
On the small tables that took 732 and 730 MB down to 426, 423 and 425, which is what `TRAIN` reads. The builds did not run in turn, and the large tables were not run again.

Counting inside the job would also outlast the gateway, and show in `system.jobs`. We left it unbuilt, since a job's target could then change, and a bad source would fail a job where it now refuses a statement. The price is that
a gateway's death during that pass loses it all, and that `wait = false` returns only after it. A search still counts by a pass of its own.

### A second reader

On four nodes, jobs of epochs had the fingerprints and held-out losses of the same jobs in iterations: with weights, a holdout, a join drawn by id, Parquet and Iceberg, 0 to 3 epochs, and tables that grew or shrank between jobs.
So did a schedule, an insert during the count, a leader killed during it, and a gateway killed after `wait = false`. A cancelled count, a dropped model and the death of the counting gateway left no job. That their files are collected was not checked.

`KeptSamplesTest` failed once in its wait for a further piece. It counted rows of a gateway's history of queries, which its own polling pushes out: in a second run that count fell from 65 to 54 while six more scans finished. It now counts ids.
The first run's state was gone, so that this was its cause is inferred.

## Wrong guesses

- We first waited for workers to read under 1 MB a second, and waited for ever. An idle one checks 2 MB of its files a second, which is now subtracted. Earlier figures by hand included it.
- We took a change of leader's cost from the bytes, and got half a pass. Those were the job's 900 commits.
- The first scans under restarts were over before the first node was back, and gave 1.07 to 1.47. They say nothing of a rolling restart.

## What is left, and how it could be done

None of this has been built.

| Gap | Cause | Way |
|---|---|---|
| `REFIT` | The check that the new version predicts alike draws the fit's sample again: its stages have the same sizes to the byte | Keep the fit's stages until the statement ends |
| No `id` | Each row's hash is read from a temporary file and from a socket, in about 20 bytes. These rows have 17 | Count a bucket's hashes where they lie first |
| `sample_weight` | A pilot would miss the few rows that have most of the weight, and a heavy row's portions would all fall into its id's segment | If the weight is in the id's table, always take the rows above a bound, and deal their portions by number. That is a new order, for new fits only |
| The filter of keys | Every node fetches it whole from three holders | Store it in parts, on different nodes |
