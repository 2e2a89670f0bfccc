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

## Three gaps that were closed later

The same benchmark on 2.6 million shipments, with one seed for both builds, on eight busy cores of that Xeon. The old build ran once, and then the new one twice. Each line shows one change, but for the filter's parts, which move the same bytes.

| | Bytes, before | After | Processor, before | After |
|---|--:|--:|--:|--:|
| `CREATE MODEL` | 2.97 | 2.71, 2.86 | 1.7 | 1.6, 3.1 |
| `TRAIN` | 2.02 | 2.03, 2.09 | 2.3 | 2.7, 2.6 |
| `TRAIN` with a `sample_weight` | 8.57 | **2.05, 1.99** | 12.4 | 2.8, 2.7 |
| `REFIT` | 5.75 | **3.76, 4.07** | 5.5 | 4.5, 4.7 |

Tables as small as these are ruled by the fixed cost of the samples.

### Weights

A source with weights was never drawn by its ids. A pilot would miss the few rows that have most of the weight, and all portions of such a row would fall into one segment.

| Option | Verdict |
|---|---|
| Draw by ids only if the weights are mild | One heavy row on a later night would fail the job, or bias it. Not built |
| Always take the rows above a bound | A long tail has a fixed share of its rows there, which may be many times a night's. Not built |
| Deal portions by a hash of the id and their number | To choose a row takes a hash for each portion. Not built |
| **Give a row a place among the ids for each portion, in the order of reversed bits** | Built |

The first two to the m places lie evenly round the ids, so one mask tells whether a range has any. The stage may round a weight up, and need not know the class. Pilots use the same places: a row of over four times the fit's mean
is in one with a chance that grows with its weight, and counts for as many fewer. A negative, infinite or NaN weight counts as the heaviest, so it fails a job wherever it is.

A fit takes its usual sample, and then looks for all rows of over 64 times that sample's mean, in the stage that looks for other classes. If those have over 1% of the weight, or one sampled row has, it fits to all rows, at the old cost. Its jobs still draw first.

- The weight must come from the id's table. Otherwise the model keeps the old order.
- The pilots' bound is fixed at the fit. Weights that shrink 64 times [make a job count all rows](#what-a-second-person-found-in-these). Weights that grow enlarge the pilots, which the plan of the stages does not foresee.
- A wrong guess at the portions' limit always costs a scan, since the heaviest row is not known.
- Rare keys are hidden from the start once a row has portions, so such a model with embeddings still joins everything.
- Only mild weights were timed.

### `REFIT`

The check that the new version predicts alike drew the fit's sample again. The statement now keeps the fit's stages, and the check joins those copies once more. That join is what it still costs beyond `CREATE MODEL`.
The fit could not keep the rows itself, since the check prefers rows with values that the fit has yet to find. A source that is fitted to all its rows is still read twice.

### The filter of keys

Every node fetched it whole from the same three. It is now stored in a part for each node, of at least 256 kB and at most 128 parts, and each node begins with another. By arithmetic, a holder among 100 nodes then sends
one filter's bytes, and not 33. That has not been measured on many machines.

### What a second person found in these

**A job whose weights or rows had shrunk 64 times failed, and asked for a `REFIT`.** Under 45dc9e81 it ran, and both are ordinary: weights that decay with age, or a view that narrows from all history to the last day.
A pass that finds its pilots so thin now scans again and counts every row. That costs the old way's full join on top, until the next `REFIT`.

| Option | Verdict |
|---|---|
| Keep the refusal | A schedule loses its nights until someone comes. Replaced |
| Enlarge the pilots step by step | Cheaper for a source that has shrunk a little, but each step is a scan. Not built |
| Have the sampler decide | The count for epochs and the held-out rows' own pass would keep the thin pilots. Not built |
| **Have each pass decide, for the training and the held-out rows apart** | Built. The choice rests on the snapshot alone, so all passes over it count alike |

The rest ran on three nodes, with 2.4 million shipments and twice as many readings.

| Tried | Outcome |
|---|---|
| A fit to mild weights, and then a Pareto tail of index 1.2 in which the heaviest 1% of the rows are true | Weighted, the model predicted 0.405 for 0.398 |
| Weights that grew 10,000 times, shrank 40 times, or were mostly 0 and NULL | The jobs ran. The first took 13 s for 5 to 9, since its pilots hold all rows |
| A node killed early in a `REFIT`, and then the leader in a weighted scan | The quiet run's fingerprint and held-out loss |
| A node killed late in a `REFIT` | It failed, since a block had one live holder, and changed nothing |
| A refit that negates a feature | Not published |
| The same tables as a folder of Parquet files | The jobs and refits ran, but a folder has no count of rows, so it is never drawn first. Its model then has other bits than its stored copy's, with or without weights. [That was mended later](counting-attached-tables.md) |

## Wrong guesses

- We first waited for workers to read under 1 MB a second, and waited for ever. An idle one checks 2 MB of its files a second, which is now subtracted. Earlier figures by hand included it.
- We took a change of leader's cost from the bytes, and got half a pass. Those were the job's 900 commits.
- The first scans under restarts were over before the first node was back, and gave 1.07 to 1.47. They say nothing of a rolling restart.

## What is left, and how it could be done

None of this has been built.

| Gap | Cause | Way |
|---|---|---|
| No `id` | Each row's hash is read from a temporary file and from a socket, in about 20 bytes. These rows have 17 | Count a bucket's hashes where they lie first |
