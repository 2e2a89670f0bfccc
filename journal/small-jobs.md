# Small jobs: the cost of one operation

**Problem.** Jobs that take one PyTorch process a few seconds took us 2.6 to 5.7 times as long. We profiled three of them on three nodes that share six
cores (`weft bench small`). The machine was at a load of 30 to 80 on 24 cores, so the figures are processor time, from single runs.

## Deep and narrow

Twenty layers of 64 at a batch of 64 are 764 operations an iteration, of a microsecond or two each. The compute threads spent 3.2 ms on an iteration, and only a
third of that in kernels. The rest went to reading the thread's processor clock (a system call, twice for each operation), to two threads waking and locking
each other, and to a `TreeMap` and a `HashSet` in the memory pool.

| Option | Verdict |
|---|---|
| Fuse neighbouring operations into one unit of scheduling | Not built. It would have to respect windows, the pacer and messages, and leaves the cost of each kernel call |
| Wake another thread when the waiting work exceeds the cost of waking it | Not built. The gradients are put off to the end, so the backlog always exceeds it, and the threads would fight again |
| **Let only one thread at a time run brief operations** | Built. A thread also ends one operation and takes the next under one lock, before it wakes anyone |

With that, wall time in place of the processor clock for brief operations, arrays in the pool, and several short rows in each strip of an element-wise formula, an iteration took
1.26 ms of processor. One PyTorch thread took 1.5 ms.

One wrong guess: the profile put a fifth of the element-wise time in bounds checks. Masking the addresses, as the packing loops do, changed nothing that we
could measure (1.34 to 1.65 ns an element for Adam before, 1.32 to 1.78 after). The profiler was charging the loads' waits to the instruction before them.

## Sparse

Two bags of 2,000 terms, with one term each in a row, were expanded to 4,000 floats, packed twice and multiplied: 2.7 ms an iteration. A term that is zero changes no
sum that began at +0, so leaving the zeros out gives the same bits. The planner now fetches such a batch as compressed rows if nothing but products reads it. That took 0.52 ms, with
the same fingerprint after 7,000 iterations. Half of what is left is Adam's pass over all the weights, which the optimizer's rule demands.

The choice rests on a count of the inputs that are not zero, which `CREATE MODEL` stores. Deciding at run time, from each batch, would have needed no count,
but then the planner would have priced a dense first layer, and spread it over nodes for nothing.

## The fixed cost

A `TRAIN` of one iteration takes about 0.5 s on warm nodes. Planning and the first scan came one after the other, and now overlap for any job whose
length is given. The first job after a node's start pays one to three seconds more for loading and compiling code, which we left.

## What `EXPLAIN` expects

It used to charge every operation 4 microseconds, and share all work among the cores. Now a node that works alone pays less for a short operation, and no iteration is shorter than
its brief operations, its reading of the batch, or one micro-batch's way through the network. Our first price had a step at the border of *brief*, and the planner at once cut micro-batches
in half to get below it.

It still expected a third of the sparse job's time, twice `freight`'s rate, and a fraction of its sampling. There were several causes, and the results are in [the benchmarks](runs-on-one-machine.md#keys-joins-and-small-jobs).

| Cause | Change |
|---|---|
| An element-wise formula was priced by the memory that it touches, but Adam's is bound by its own arithmetic | It costs the larger of the two |
| A node measured one core while the others idled | It measures all of its threads at once |
| Starting an operation was priced in floating-point operations, though it does not get cheaper with wider vectors | It costs a microsecond |
| A plan's price knows nothing of waiting for the slowest node, or of waking threads | `EXPLAIN` adds a quarter on several nodes, and 0.2 ms to each iteration. The planner still ranks layouts without them |
| The sizes of tables cannot show what a join costs | The model records how long `CREATE MODEL` took to read its source. A model that was created on a busy cluster therefore expects too much |

We also cut the optimizer's step into strips of rows, for a node's threads to share. With two threads a node, the sparse job took 0.69 and 0.83 ms an iteration against 0.71 and 0.81, and the wide one was no faster, so we removed it.
