# Scoring a model that fits on no node

## The problem

`predict` must use one version, give the bits that training's forward pass gives, and work for 24 GB of weights on nodes
of 16 GB that are training at the same time.

## Options

The figures are arithmetic for a layer of 24,000 x 24,000 on a 6 x 6 grid and a chunk of 64 rows, not measurements.

| Option | Moved for the layer | Bits |
|---|---|---|
| Stream the weights to the rows | 2.3 GB | The same |
| Send activations to all tiles at once, and add their products | 74 MB | Depend on the tiling |
| Send activations and the sums so far, tile after tile | 104 MB | The same |

We took the third. Each element stays one chain of fused multiply-adds, so `FeedFaultsTest` can compare a model of 69 MB
that is scored across four nodes with a loop of `Math.fma`, bit for bit, and again after a node is killed. It costs six
round trips for that layer instead of one. A version that fits in a node's cache (1/32 of its memory) is copied instead,
by the same code without the calls.

Weights are cached as packed panels of up to 1,024 x 1,024. Scoring cycles through them, which is the worst case for
evicting the least recently used, so a panel in recent use is never evicted and the overflow is read again.

Every activation returns to the scoring node between tiles. Passing sums from holder to holder would halve the traffic,
but would need a protocol where this needs one call with a fallback. It has not been measured at the target's size.

## What a large model's held-out rows cost

On `rack`, judging a job's result took two to three minutes. We had priced a scored row at a third of a trained one, which is true of the arithmetic alone. By our count, a row
also sent 0.9 MB, where training in float32 sends 0.6 MB, and a byte costs those machines 12 ns. We changed four things together, and judging went from 113 s to 55 s, with the same loss
([the runs](runs-on-real-machines.md#what-a-holdout-and-the-third-copy-cost)). We did not measure them one by one.

| Before | Now |
|---|---|
| Each tile went to one of its two holders by a hash. With one or two large tiles to a node, some nodes got twice their share, which set the pace and overflowed their caches | `EvenShares` gives each holder one file |
| Activations and sums travelled as plain floats | They use training's [lossless code](wire-format.md), which halves the bytes or better for activations |
| A file of 1,024 rows was scored by any of its holders, so the last node finished long after the first | Files of 512 rows are dealt out in turn to all nodes |
| Every node kept a whole sample of its own, and read those rows' vectors, before the lowest ranks were known | A scan looks only among the ranks that should hold twice the sample. If the source has shrunk, a second scan looks among all |

A scored row still costs as much as one trained in mixed precision, since partial sums return to the scoring node and hardly compress. So the default sample went from eight batches to three. That is less
work, and no gain in speed. Running the forward pass in the executor, on the weights that it has in memory, should reach the third that we first assumed; it is not built.

The same runs showed a healthy job as stalled while it was judged. A standstill was declared after 20 s without a moving query, and scoring is no query.

## Keeping to the quota

The quota of CPU was charged after each page, and forgives debt beyond two seconds. But a page can have 131,072 rows, which is minutes of
arithmetic for a wide model, and a gigabyte of probabilities for one with a thousand classes. Holders were not charged at all.

Pages are now cut into slices. That alone is not enough, since a slice cannot usefully be smaller than a chunk, and a chunk of a large model takes
seconds. So long scoring also waits between panels, on threads of its own, where sleeping holds up neither a job's held-out loss nor a few rows'
prediction. Each request says whether it is such work, and the holder then does the same. Hundreds of nodes may all come to the first layer's holders,
each with megabytes of activations, so a holder refuses more than eight waiting requests, and their senders back off. That has not been tried on many machines.

Two endless queries with a model of 69 MB, on two nodes that each train with one thread, one run each: the scoring threads took 1.9 cores in all without the quota, and 0.20 with it.
The first version of that test passed without the quota too, as it counted the queries' start as time in which they had been held back.

## Using every core, and columns in proportion

Profiles showed the kernels idle in three ways: neighbouring rows were scored on one core, the encoder was rebuilt for each page at the square of the columns, and each key of an embedding went through a cache of its own.
We took 8-bit products for a fourth gap, wrongly. They were in use, but a version's size was counted in floats, so 42 MB of packed weights were thought too large to copy, and every layer crossed the network.

The figures are for three nodes of two threads and 4 GB, on six cores of a Zen 5 EPYC that was overloaded threefold, so processor time says more than wall time. Each is the range of the second and third run.
First runs took up to three times as long. The two builds ran minutes apart on the same stored versions, and the checksums of all predictions were equal, but for the `LIMIT`, which may take any rows.

| Work | Before: wall s | Processor s | After: wall s | Processor s |
|---|--:|--:|--:|--:|
| 42 M parameters in 8 bits, 20,000 neighbouring rows | 16.1 to 16.7 | 18.4 | 2.2 to 2.4 | 7.0 to 7.1 |
| The same, scattered rows † | 7.8 to 8.1 | 19.3 to 19.5 | 2.3 to 2.9 | 7.7 to 8.3 |
| The same, a `LIMIT` † | 18.5 to 19.9 | 17.5 to 18.4 | 2.1 | 7.0 to 7.3 |
| The same, a table of 8,000 rows | 7.3 to 7.5 | 7.4 to 7.5 | 1.1 to 1.2 | 3.0 to 3.4 |
| 500 columns with bins, 100,000 rows † | 11.7 to 12.9 | 41 to 43 | 3.8 to 4.2 | 14 |
| 100 columns with bins (2,100 inputs), 1 M rows | 6.8 to 7.0 | 26 to 29 | 5.1 to 6.1 | 24 to 28 |
| Its `feature_importance` (one run after) | 22 to 27 | 57 to 61 | 10.7 | 34 |
| 100 columns without bins | not run | | 3.2 | 12.7 to 12.9 |
| The same, called in an expression | | | 2.9 to 3.3 | 11.4 to 12.3 |
| Two embeddings, 3 M rows † | 7.3 to 7.8 | 22 to 22.5 | 3.9 to 4.0 | 13.5 to 14.3 |

† Before chunks were fitted to the cache.

We did not time each change alone, but the rows separate most. Copying the 8-bit weights, with the reuse of matrices, gives the large model's factor of 2.6 in processor time. Sharing a slice between a node's two threads took the small table
to 1.55 s, and dealing its rows to all nodes to 1.15 s. The 500 columns show the cached encoder, and the embeddings mostly the whole copy.

- **Where to be parallel.** Several slices under way would have needed each function to be thread-safe, and held more results. Instead `Scorer` shares one slice with whichever paced threads are free. That adds no thread, so the bounds on memory and the quota stay, and it needs no estimate.
- **Dealing.** Trino's round-robin exchange deals whole pages, of which 20,000 rows make very few, so we hash a row number. The exchange goes in before Trino's own, which plan around it. Our first version missed it behind a projection, and left a small table on the gateway.
- **Encoding a column at a time lost at first.** With 2,100 inputs it took 35 to 41 s where rows had taken 26 to 29, since each column strode through a chunk of 4 MB. Chunks that fit the cache, and searching the knots of all rows in step, won that back and little more.

PyTorch takes 0.26 ms of a core for a row of the large model in bfloat16, and we take 0.35. Around the products, scaling the segments' sums, rounding the activations and element-wise passes take most of the rest.
For 100 columns without bins PyTorch takes 0.73 µs for a row that is already in memory, and we take 12.8. Of that, 62% is outside the scoring threads, nearly all in reading Parquet, and Snappy alone is 28%. So no work on scoring alone can bring that within three times.

## predict in an expression

A scalar function of Trino's sees one row at a time, for which a large model would read all its weights. Its type also could not follow the model's label. Rewriting the text would have to repeat SQL's rules for joins, groups and windows.
So analysis asks the table function for the call's type, and the first optimizer puts that function beneath the projection or filter. Users expect a condition on a view to come before a scalar function, so conditions and limits now pass beneath both forms.
The price is that a call is made for every row that reaches it, whatever a `CASE` chooses, and that none can stand in a lambda.

## evaluate

A table function that sees all rows runs on one node. We split it in the plan: a partial step where the rows are, and a
final step on their totals. Totals are counts and exact sums, so the result does not depend on the split. For the AUC we
count examples by probability, exactly while there are at most 131,072 different ones, and then drop low bits of the
float, measured from the nearer of 0 and 1. Equal-width bins would put most of a good model's examples in the two end
bins. In `RankingTest`, 256 bins stay within 0.001 of the exact area for 6,000 examples of a confident model.

On four nodes of a busy machine, `evaluate` took 9.2 s for 2 million rows of 256 inputs and 16 classes (one run, cold).

## Fashion-MNIST

One hidden layer of 256, Adam, batches of 500: 600 iterations at 0.002 and 120 at 0.0002 get 8,872 of the 10,000 test
images right. That was the first setting tried.
