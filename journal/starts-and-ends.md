# Starts and ends

[On a hundred machines](where-the-time-goes.md#the-runs), a cold job started 20 s later than the release's, a kill cost 60 s against a target of 15, and a job's end took 14 s against 10.
The runs here are of a dedicated gateway and six local nodes of one thread, five at work and one spare, on eleven cores of an Emerald Rapids whose load average was about 90.

## The end that seemed to leave the executor

The leader's log had "closes attempt 1: the job is over", and 14 s later the score of the last version. So we wrote that it was scored after the attempt had closed, and suspected `checksSkipped`.
But the driver printed that line and then kept the attempt open, if the state machine said so through a side door. Locally every job with a holdout gave the same two lines, and none gave "are dealt out to be scored".
A job that skips a check is not judged at all. The large run's log was not kept, so this is an inference; its 14 s are what its checks took, too.

The driver closed an attempt in four places. Now only `Close` does, and the driver's own end. `Finish` holds the attempt, and closes it when the result is judged, the first try has failed, or judging is given up.
A failure to score the published version ahead was logged at debug level. It is now a setback like any other, as a failure to sample ahead is.

**A second wrong guess** was that the end's cancelling of that early scoring made the driver take the nodes for lost. An interrupt is no `ClusterException`, so it does not.

## Why a pass takes 13 s

We had blamed the reading of tiles on one thread, the packing in each round, and the low urgency. The end has no training to yield to, and took as long.
In a profile of three passes over 12,288 rows, with 13 million weights on a node, reading the tiles had 11 of 114 samples and packing them 11. That is about 0.25 s each, and the same at any size of cluster.

What grows is the chain of float32 sums, which `predict`'s bits demand. On `quarter`, each hop of a layer's chain carries 24,576 rows of 4,078 sums, which is **400 MB over one link**, where a whole iteration costs a node 130 MB over all its links.
Bare TCP moved 120 to 220 MB a second between most of those machines, and 40 to 70 to the slowest of four. So the slowest of some sixty such links needs 6 to 10 s, and each of three rounds adds a fill. This is arithmetic, and no trace.

| Lead, on paper for `target` | MB that a node receives and sends | On its busiest link | Price |
|---|--:|--:|---|
| Today: the job's grids of 6 by 6 | 900 | 400 | |
| The pass cuts each layer 2 by 18 | 580 | 165 | The planner must cut a pass by itself, and nodes read most tiles from their peers |
| Whole columns, so that no sums travel | 780 | 330 | The same |
| Training's sums, in any order | About 200 | | Other bits than `evaluate`'s, and no engine can stand in |

The second is the one to build: it keeps the bits. None was built.

## One way of judging

Jobs, searches and refits have one judge, `HoldoutReview`, and one function from predictions to losses, `HeldOutFile`. Two engines make the predictions, with equal bits: the job's executor, and any nodes that are dealt the files.
We looked at deleting the second, some 170 lines. It serves owed checks, a search's verdict, a leader that takes over at the end, a `PREDICT` that borrows memory, and a pass in which a node could not read.
Each would need an attempt that only scores, with a plan, a claim on training's memory and a phase in the state machine. That is more code than it removes, and a result could no longer be judged while other jobs hold that memory. So it stays.

## Committing more often does not pay

Of the kill's 60 s, 38 were repeated iterations. In the recorded run of the release on `quarter`, iterations 29 to 33 fall where its periodic commit was due, and took 10.6 s where their neighbours' pace gives 8.5.
So a save costs training about 2 s with the user's share of weights on each node. That is one save, but it agrees with `GrantPolicy`'s guess of 0.3 of a save's 5 to 10 s.
With ten faults in a night of eight hours, and 12 s for each besides the repeated work:

| Seconds between commits | A kill costs, in the mean | Saves take | Kills take | In all |
|--:|--:|--:|--:|--:|
| 6 | 15 s | 33% | 0.5% | 34% |
| 20 | 22 s | 10% | 0.8% | 10.8% |
| **60, today** | 42 s | 3.3% | 1.5% | 4.8% |
| 107, by Young's rule | 66 s | 1.9% | 2.3% | 4.2% |

**So the target of 15 s is missed on purpose.** It would cost the night a third of its rows. A job already commits more often once faults come more often, and `commit_every` is there for other needs.
Only a cheaper save, or rebuilding the lost tile, can reach that target.
