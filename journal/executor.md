# The executor: a dataflow that each node derives for itself

## The problem

An iteration of the full job is over a million block operations on 400 nodes. A coordinator cannot hand those out, and a
fixed timetable cannot survive nodes whose speed changes by the minute.

## The design

- **No schedule is sent.** The scheduler is a pure function of the program and the layout, so each node runs it and keeps
  its own tasks. Transfers get the same numbers at both ends. The driver's message is the layout, about 14 kB for 400
  nodes. The alternative was a wire format for every kind of task, and 400 different messages an attempt.
- **Order comes from memory, not from a timetable.** An operation follows each earlier one that touches the same
  elements, unless both only read. That one rule covers chains, updates in place and sums over the batch.
- **Urgency.** Messages first, then micro-batches ([in what order](shifting-tiles.md#the-order-of-work-matters-as-much)), then gradients. That is the "zero bubble" pipeline, without
  anyone having written it down, and it bends when a node is late.
- **No barrier** between iterations or frames. A tile that crosses a cut is a promise that the next frame waits on.
- **State is written once.** The new weights take the gradient's memory, so a version to be saved is only a hold on
  buffers that exist already.
- **A thread for each link,** on blocking sockets. A node has at most a few dozen, so Netty or a selector would buy
  nothing, and a message that is only passing through goes on without waiting for the arithmetic.

## Where the time went on real machines

One-core AMD virtual machines on a tunnelled network; 15 million parameters each; batch 8,192. The mean node, in seconds
an iteration, was nearly the same in every run on 25 and on 100 machines:

| Products | Packing | Element-wise | Links, with the kernel's part | Busy in all | Iteration |
|---|---|---|---|---|---|
| 5.6 to 6.1 | 0.2 | 0.05 to 0.09 | about 3.3 | 9.2 to 9.7 | 13.4 to 18.3 |

So the kernels run at about 0.9 of OpenBLAS on the same busy machines, the links take a third of the busy time, and the
rest is waiting. Waiting has two causes. The larger is [slow nodes](slow-nodes.md). The other is the pipeline's bubble,
which a trace of 25 machines showed to be about 3.3 s, of which the slowest node filled 2 s with its gradients:

| Cause | Seen in the trace | Change |
|---|---|---|
| The thin first layer sent its whole batch at once, and the next nodes spent their core on those bytes instead of the first micro-batch | 1 to 1.5 s before the second layer had started | `InputPacer` spreads the batch over a quarter of an iteration |
| A micro-batch met a 9 ms piece of a gradient at every hop | | Pieces of 256 rows, 2 ms |
| Micro-batches of 256 rows | 1.2 s each way | The cost model now prices the bubble truly, and chooses 64 to 128 |
| The last version waited for the one before it to be committed | 2 s with every node idle | Two versions may be in flight |

These went in together with the change to how speeds are judged, so their shares are not separated. Together they took an
iteration from 14.2 s to 13.4 s on 25 machines, and from 18.3 s to 15.9 s on 100. Afterwards the trace of 100 machines
shows a round trip of 2.2 s, all of it hidden behind the slowest node's gradients.

## Nodes of several cores

On 25 machines of four cores the threads waited for a fifth of the time. Four threads took four pieces of a micro-batch's product, and all finished
together, so a hop of a chain took as long as on one core, in an iteration a quarter as long. We tried these in the [simulator](pipeline-simulator.md), with
`--cores-per-node 4 --gigaflops 160 --precision mixed`. The figures are seconds an iteration, from one seed.

| | `rack` | `target` |
|---|--:|--:|
| A thread for each piece, as it was | 2.08 | 3.77 |
| **All threads take strips of the most urgent piece** | 2.05 | 3.68 |
| The same, with a planner that knows it, and then sends pieces twice as wide on `rack` | **1.98** | **3.67** |
| Strips of the gradients too, before the planner knew | 2.04 | 3.64 |
| Multiply up to half of the waiting micro-batches in one pass over the weights | 2.09 | 3.83 |

In float32, `rack` went from 2.65 to 2.56. A strip is an ordinary operation of the dataflow, so the queue knows nothing of it. We left the gradients whole: they are most of a node's operations, and
gained no more than the noise. We had expected much from the last row, because the slowest node is the one with a backlog, and 256 rows are multiplied 5 to 15% faster than 128. But
micro-batches then leave in bursts, and the longer round trip takes all that back. On `quarter` it gave 8.45 to 8.94 s against 8.49.

## What did not help

A byte cost 12 ns of processor time, twice what we had measured when designing. We looked for a socket setting that would
lower that, on eleven pairs of machines that sent 25 MB/s each way beside a busy core. The figures are nanoseconds lost to
the busy core for each byte, about 2 of which are lost on an idle machine too:

| As we do it (BBR, 500 kB) | CUBIC | and `SO_RCVLOWAT` | 2 MB messages | 100 kB messages | `SCHED_BATCH` |
|---|---|---|---|---|---|
| 13.7 | 13.7 | 13.6 | 12.7 | 16.4 | 13.8 |

Only the size of a message matters, at about 0.35 ms each. Nor does the compute thread's priority change a hop's latency:
400 kB took 6 to 12 ms, depending on the pair, at every setting from normal to `SCHED_IDLE`. The cost lies below the
guest's kernel, so the only cure is to send less.

## Wrong guesses

- That the first iteration would cost a second or two. It took 23 s, because each node compiled its kernels when the first
  micro-batch reached it, one node after another. They are now compiled when the node starts.
- That a table of 1 GB a node took four minutes to write because of Parquet. We had started it when the nodes were alive
  but most could not run queries yet, and a handful did all the work.
