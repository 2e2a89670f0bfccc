# Short of memory: hold fewer rows, then recompute or spill by cost

## The problem

A plan either fitted, or was made *frugal* (operands packed for each use, no spare version), or was refused. Three things
showed that to be too coarse:

- Adam on `rack` was estimated at 1,541 MB a node, just over the budget of about 1,500. It went frugal and lost a quarter of
  its speed, while the nodes held 0.6 GB.
- Five tiny nodes and a large one were refused a model that the large one could hold alone. Shares went by speed only.
- Nothing bounded activations. Gradients are put off to fill the bubble, so a node may hold the whole batch's.

## What we built

**The planner follows each node through an iteration** (`cost.MemoryTimeline`), where it used to add up all that is ever
allocated. If the fastest layout does not fit, it prices these against each other:

| Means | Frees | Costs |
|---|---|---|
| A smaller share for a node that is too full, or leaving small nodes out | Anything | The others' time |
| A **window**: a node begins a group of rows only when it has finished with an earlier one, gradients included | Activations and errors | The bubble is no longer hidden; at worst, one window for each round trip |
| Waiting for saves | A copy of the state | Nothing, unless a save outlasts an iteration |
| Packing for each use | Two copies of the weights | Slower products |
| **Recomputing** a value for its late readers, from values that the node keeps anyway | That value | The price of the added tasks |
| **Spilling** a value while it waits | That value | Twice its bytes at an assumed 500 MB/s |

For each window, `cost.SpillPlanner` prices every waiting value both ways, and gives up the cheapest bytes until the node fits.
So a fast node recomputes the very product that a slow one spills. The disk is not considered if any layout fits as it is.

A window cannot help a value that waits for a sum over the whole batch, and would deadlock on it. So an iteration has
*phases*, parted by such sums, and each has its own window. What crosses from one to the next is what recomputing is for.

**The executor spills on demand** (`executor.memory.MemoryPool`). When an allocation finds no room, the blocks that will be needed last go
to an unnamed scratch file, with a checksum that stays in memory. A block that has not changed since is not written again.

## Options

| Option | Why not, or why |
|---|---|
| Spill and restore as planned tasks | The dataflow has no timetable, so nothing would keep the forward pass from outrunning the writes. It would also write when there happened to be room |
| Map a file, and let the kernel page | The pages count against the process all the same, and a full disk is a signal, not an error |
| **Spill on demand; the plan only predicts** | The budget holds in any order of events. An estimate that is too low now costs time instead of the job, so it can be less careful |
| Recompute as a rewrite of the frame | Could reach across nodes, but sharing repeated work would undo it, and a copy needs to be told when to start |
| **Recompute as a rewrite of one node's tasks** | Changes no message. A task that touches nothing holds the copy back until its reader's other operand is there |

Only the two in bold were built, so the others have no numbers.

## What it costs

Three processes with one thread each, at d36d84d, on a machine with a load average of 30 to 50. `EXPLAIN ANALYZE` over 16 to 18
iterations, twice in turn. Each model had the same fingerprint in all four runs.

| Model | With `--memory 4G`: seconds, MB held | With `1G`, a budget of 102 MB | What it gave up |
|---|---|---|---|
| 12 x 512, batch 8,192, two nodes | 0.611, 0.696; 234, 249 | 0.646, 0.693; 84 | A window of 1,536 rows |
| 12 x 160 GELU with errors centred over the batch, one node | 0.241, 0.233; 174 | 0.238, 0.289; 92 | Recomputes 47 MB: 0.02 GFLOP, as planned |
| 12 x 1,200, Adam, batch 1,024, two nodes | 0.434, 0.511; 232, 245 | 0.700, 0.723; 102 | Repacks, and spills 145 MB where 104 were planned |

In the last row the disk took 0.036 s an iteration, and most of the loss is the repacking. The page cache took the writes,
so **no real disk has been measured**.

Adam on `rack`, as planned (not run) for smaller and smaller budgets:

| Budget, MB | 1,500 | 1,200 | 900 | 600 | 400 | 300 | 200 | 150 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Seconds, before | 8.42 | | | refused | refused | | | |
| Seconds, now | 7.11 | 7.14 | 7.37 | 7.85 | 8.52 | 9.98 | 23.3 | refused |
| Window, rows | | 6,144 | 6,144 | 1,536 | 1,536 | 768 | 512 | |
| Spilled, GB | | | | | 3.8 | 4.5 | 7.7 | |

It was the estimate that was too careful, and the budget is unchanged. The new state and the whole batch's activations were
added up, though one appears as the other goes. The estimate is now 1,343 MB. It still allows for a slow save and for every
gradient put off: at half the width and half the batch, 25 executors held at most 270 MB where 413 were expected.

## Wrong guesses

- That only matrices need be spilled. A random test at the smallest accepted budget failed: a sender never waits, so
  messages filled the pool and left no room to decode them. They can now be spilled too, last of all.
- That holes between blocks were why plans that promised no spilling spilled 24 to 45 MB an iteration. Allowing 10% for them
  instead of 3% did not cure it. Seed 64 of the random test then could not run at all, and showed a larger cause: a packed operand
  is padded to 512 rows, so in a narrow window it is mostly padding. With that counted, one such plan says 74 MB and spills 43.
- That the standard network would need recomputing. A window is nearly always cheaper.

## Planning time

The first version made planning slower, since the survey of memory was a third of each attempt. It is now made only for the
winner. The larger gain came from printing the rounds of evening out: on 400 nodes only the first of seven gained anything,
and on 1,000 none of five. A large layout now stops at the first round that fails, and the plans are the same. A node passes over the
operators in which it has no part, and `TRAIN` checks the size with the first layout that fits.

Milliseconds, for 6 billion parameters on 400 and on 1,000 nodes, in turn, at a load average near 60:

| | 5096d4a | d36d84d |
|---|---|---|
| The layout, in a cold JVM with a small node's flags (two runs) | 1,418 to 1,563; 1,511 to 1,601 | 594 to 815; 897 to 907 |
| The same, for the third time | 533 to 613; 584 to 650 | 165 to 196; 207 to 286 |
| One node's own schedule, cold | 278 to 297; 516 to 576 | 136 to 216; 202 to 218 |
| The cases of `./weft bench plan` (three runs) | 2,037 to 2,769; 2,332 to 3,249 | 1,510 to 1,871; 1,947 to 2,073 |

At such a load, 0.8 to 1.0 s of the last row is a new JVM loading the SQL parser and binding the text. The target of 2 s is
missed by a little on 1,000 nodes, on a machine that has more than twice as much work as cores; we had no quiet one.
On an idle machine, later, [all cases met it](runs-on-one-machine.md#planning).

## Limits

- Weights and their gradients are used by every micro-batch, and must fit. Close to that floor the executor may evict them
  too, and then spills far more than was planned.
- The estimate can be 10% too low, so a plan that just fits may spill a little. `EXPLAIN ANALYZE` shows it.
- A copy is never made from another copy, so at most every other layer is recomputed; the rest is spilled.
- Hoisted invariants are spilled, never recomputed. So is everything in a layout with replicas, or in an iteration of more
  than 20,000 operators, since those get no window.
- The disk's speed is assumed, and a thread waits for its own reads and writes.
- A job that began in what another job had left keeps its plan until its next attempt.

## Programs that are no networks

The random tests drew only networks and a few fixed programs. `RandomProgram` wires every kind of operator at random, with the batch's length among
its few lengths. No run gave wrong bits, but three kinds of program failed, and are mended:

| | Met in | Cause |
|---|---|---|
| A fixed matrix, or state, that meets the batch element by element | 4 of 40 runs | Each micro-batch was given all of its rows |
| A copy for a gradient, made from rows that another product had packed | 2 of 3,000 with random recomputing | The copy ran for each group, and the packed rows were a micro-batch |
| Two phases that pack the same rows, with a window | 1 of the same 3,000 | The later phase packed them for both, and each window waited for the other |

After that, 3,000 further runs with narrow windows and 600 with shifting tiles gave the reference bits. At budgets from the least that the planner
accepts upwards, 2 of 80 such programs with matrices of up to 25 MB still ran out of memory. Both were at the very least, 46 and 58 MB, and failed while
one operation was pinning its operands: a copy of an imported matrix in one, a formula in the other. That was [mended later](bugs/accepted-jobs-ran-out-of-memory.md).
