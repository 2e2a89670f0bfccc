# Keys without a map

## The problem

A model could tell only 256 customers apart, and never learned a new one. A table of vectors has to be larger than a node, be committed
every minute, and keep the five promises, yet an iteration touches a few thousand of its rows. Everything else in the executor assumes the
opposite: that state is immutable, has a fixed shape, and is rewritten whole by each iteration and each commit.

## From a key to its row

| Option | Against it |
|---|---|
| A stored map from keys to dense row numbers | Each job begins with a `GROUP BY` of the whole source, and sampling needs a join with the map. The table's shape changes between jobs, and the map must be committed, backed up and restored with every version |
| A hash into a fixed number of rows | Keys share vectors, and the size must be guessed for ever |
| **A row for every 64-bit hash, stored only once it is met** | Text keys collide with a chance of n² / 2⁶⁵, and the text is not kept |

We chose the last on paper and did not build the others. It has no step that finds new keys, at any size of source. In the language it is
just a matrix with `key_space` rows, so `GRADIENT` and `MINIMIZE` needed no new rule: an inner join with a scattered sum is a sparse update.
`KeyedLowering` takes those matrices out of each step, and leaves a `Lookup` operator and a rule for rows.

The price shows in ONNX, which takes the hash of a text key in place of the text.

## Where the rows live

We worked three layouts out on paper. Cutting a table by columns fits the dataflow as it is and has no hot keys, but every node would hold
every key, and 32 columns feed at most 32 nodes. Passing dense partial sums along a chain of owners keeps messages of a fixed shape, but
sends the whole batch to every node. So rows are divided by ranges of the hash, and `KeyExchange` sends messages of its own: the distinct
keys to each owner, a whole iteration ahead, then their vectors back, then their sums.

A product's sum is one chain over the inner index ([chained sums](chained-sums.md)). For a scattered sum that would send the owner of a hot
key one row for each of its examples, or else gather the whole batch on one node. The sum is therefore defined in blocks of 128 examples.
Any node can sum a block, and the hottest key of a batch of 4,096 costs its owner 32 rows.

## Commits

Rows are updated in place. A version that is being saved keeps a copy of each of its rows that is overwritten before it has been written.
A commit writes the changed rows as a sorted run, and merges into it the latest runs that are at most twice as large. The fingerprint is a
sum over rows, so it is kept up by subtracting and adding the rows that change.

Sharing files between versions had two consequences that we did not see at first. A lost run would lose every version, with none left to
compute it from, so runs get three copies at once. And the service that gives versions their third copy must leave runs where they are,
since a running job refers to them in its next commit. Before each commit the node asks who still has its runs, and writes again any that is
on fewer than two machines.

## How vectors start

One pass over 4 million rows with two Zipf keys of 1 and 5 million values, vectors of 32, one hidden layer of 128, Adam; one seed each:

| Vectors start at | Scale of the weights that they feed | Held-out AUC |
|---|---|---|
| **Zero** | 0.06, 0.18, 0.5 | 0.7879, 0.7881, 0.7884 |
| Normal, deviation 0.05 | 0.18 | 0.7844 |
| Normal, deviation 1, as in PyTorch | 0.18 | 0.7268 |

Most keys are met once or twice, and a random start is then mostly noise. Zero is also the sensible vector for a key that was never met.

## One product or several

At first each embedded column had weights of its own, and the products were added. The planner gave each of those thin matrices a stage of
the pipeline, so their wide results travelled to meet: 28 MB an iteration on two nodes, for the network of `freight`. Now the vectors lie
side by side before one product, and `FirstProducts` lays out any first products whose results meet as if they were one matrix. We expected
far less traffic, but on two nodes the plan fell only to 25 MB: most of it is the pipeline's own activations.

## What it costs

All figures are from one machine of 32 cores at a load of 50 to 80, and are single runs.

**More keys.** Two nodes of four cores, at 398dc570, trained the network of `freight` for four minutes on 11.8 million rows, in the order shown.
The ranges of the two Zipf keys grow a hundredfold, and the keys that the rows really have grow threefold.

| Ranges of the keys | Keys stored | Version | Iterations | Whole statement | Samples a second |
|---|---|---|---|---|---|
| 1 and 5 million | 2.6 million | 1.0 GB | 4,498 | 241 s | 76,500 |
| 100 and 500 million | 7.7 million | 3.0 GB | 4,360 | 244 s | 73,200 |
| 1 and 5 million | 2.6 million | 1.0 GB | 4,906 | 241 s | 83,300 |
| 100 and 500 million | 7.7 million | 3.0 GB | 4,844 | 257 s | 77,300 |

Keys took 8% of a node's samples in a profile. One more iteration on the 3 GB version took 5 s, loading included.

**Larger than a node.** Ten nodes of 1 GB, at ae9fb376, trained and committed 2.0 GB of vectors in 26 s, most of them in the scratch files. No
process grew beyond 0.8 GB. One key was in a third of all rows, yet the four nodes that only owned keys each sent 0.3 MB an iteration.

**Uneven traffic remains where the network is small.** With hidden layers of 256 and 128 on those ten nodes, the planner keeps the arithmetic on
a few of them, and the busiest moves 2.5 times the mean. With `layout = data` it is 1.55 times, but the job took 16 s in place of 11.

**Many keys in an example.** All of an example's vectors pass through the node that looks them up, and at first one node of each replica did that for a whole
column. A bag of 96 terms with vectors of 256 would have put up to 1.6 GB an iteration through one node of `rack`, whose nodes move 0.5 GB each. `KeyPlacement` now divides such a column's examples
among the nodes, in parts large enough to repay their messages. On real machines the busiest node then [moved 1.38 times the mean](runs-on-real-machines.md#vectors-of-twice-a-nodes-memory).
We left the small network as it is: its busiest nodes are those that multiply, and spreading that work makes the job slower.

## Under faults

`weft faults --embed --nodes 5 --seconds 200` ran twice, with third copies every second. Seed 1 kept every promise. Seed 2, with backups and only
faults of processes and disks, met a machine at a load of over 200, and we cut it off during its last reads; its record breaks no rule but the one
that asks for those reads. In it one attempt closed with "No value present", and no stack was logged. The likely cause is that `SpeedObservations`
assumed a speed for every span of time, which a node that only serves keys may not show. That is mended, and such failures are now logged, but we
did not reproduce it.

## Not done

The planner keeps room for all the keys of the source, however few of them a short job can meet. A job reads all stored vectors before its first iteration. Keys are never dropped. Each table costs three messages for each node and iteration,
which will show with dozens of embedded columns on hundreds of nodes; one message for all tables would mend that.
