# Starts and ends

[On a hundred machines](where-the-time-goes.md#the-runs), a cold job started 20 s later than the release's, a kill cost 60 s against a target of 15, and a job's end took 14 s against 10.
The runs here are of a dedicated gateway and six local nodes of one thread, five at work and one spare, on eleven cores of an Emerald Rapids whose load average was about 90.

## A cold start, and a cold spare

[Muon's integer kernels](muon-on-tiles.md) take 3 s to compile. A layer's update kept its node from the backward pass that the next layer waited for, so the layers compiled in turn.

| Option | Verdict |
|---|---|
| In every node's warm-up | Tried earlier: 5 s more at every start, also where nothing trains |
| Before the job is planned | It would spoil the measuring of the nodes' speeds, which comes then |
| **When an attempt starts on a node, if its program has such tiles** | Chosen. All nodes compile at once, beside the sampling, and nobody waits for it |
| Spares too, at that moment | They take part in the scan, and every short job would pay |
| **Spares at the job's looks at its nodes,** the first after 30 s | Chosen. They bind the program, plan an iteration and compile, as a node does before it joins. Where most nodes are left over, none does |

The model had six layers of 2,048 in a pipeline, with `muon_tile = 128`. Old and new ran **at the same time** on the same cores, three times, on new clusters. The kill came 45 s into a second job. Version 8 had one fingerprint in all six runs.

| Seconds | Before | Now |
|---|---|---|
| The first two iterations of a cold job | 15.3, 14.9, 13.7 | 11.8, 8.2, 9.9 |
| The whole job of eight iterations | 30.2, 30.8, 35.8 | 27.5, 20.3, **35.1** |
| The first two iterations after a kill | 9.2, 4.2, 8.9 | 3.2, 2.4, 3.5 |
| An iteration just before that kill | 0.9, 0.2, 0.6 | 0.8, 0.4, 0.6 |

The first two rows are the gain of compiling at once, and the third is that of the warm spare. Neither does anything in a steady iteration, or uses a disk.
These nodes shared their cores and had next to no scan, so compiling took 3 to 13 s and little of it was hidden. On machines of their own it should fit into the scan's 5 to 8 s. **That the 20 s are gone there is not shown.**

**A wrong start.** Our first runs had a batch of 1,024, whose default tiles of 64 use no integers. They showed what else is cold: binding the program takes 2.5 to 4 s, most of it in the SQL parser. A spare used to pay that after the kill.

**Not built.** A resumed node loads its slots by name, so the average comes before the live weights that the first pass needs. The other order would save a third of the load, which took 0.6 s for 170 MB.
Survivors could keep their tiles, links and loaded examples, but only by holding a second version in memory, or a run beyond its attempt. The release's first iteration after a fault took 5.5 s longer on a hundred warm machines, and we have not traced where.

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

We took the second for the one to build, since it keeps the bits. It was built, and lost.

### Fewer bytes, and a slower pass

`weft bench simulate quarter --held-out 24576 --precision int8 --optimizer muon --average-iterations 1000` runs a pass's real schedule on idle nodes. It leaves out the reading of weights and rows.
Real machines took two to five times as long as it says, so only its ratios mean anything. Each figure is one run, with the first seed.

| Seconds for a pass | `quarter`, one core | `quarter`, four | `target`, four | `target`, 10 Gbit/s |
|---|--:|--:|--:|--:|
| Before | 15.6 | 6.8 | 7.4 | 1.70 |
| **A round enters once half of the last is predicted** | **12.2** | **5.4** | **6.0** | **1.36** |
| Once an eighth is | 12.3 | 6.0 | 5.6 | 1.22 |
| That, with micro-batches of 256 | 11.8 | 6.0 | | |
| Short chains alone | 27.1 | 9.3 | 10.8 | |
| Short chains, and half a round | 26.8 | 9.2 | 10.7 | |
| Those, with micro-batches of 256 | 23.4 | 4.5 | 6.6 | |
| Half a round, and rows let in at a pace that we chose by hand | 10.5 | 5.3 | | |
| Short chains, an eighth, and such a pace | 8.3 | 3.4, with micro-batches of 128 | | |
| MB that the busiest node moves, without and with short chains | 767, 357 | 766, 357 | 775, 492 | 1,044 |

The overlap is kept. It holds up to half a round more, so a job that is short of memory goes without.

Short chains ("Cut a pass's layers into narrow strips", and its revert) halve the bytes, and yet take twice as long. Their nodes waited for four fifths of the time. A node serves its links before its arithmetic, and with narrow strips
it has over three times the messages. So a layer that gets a round at the full speed of the one before does little else until that has ended, and the round crosses the layers one at a time: 10 layers of 0.9 s, three times over.
We inferred that from the totals, and the cure bears it out: with rows let in at an even pace, the same strips win by 1.5 times. **That is the lead that is left.** It needs a pace that is measured, since one that is too quick loses half,
and it must pay for fetching two thirds of the weights from peers, which the table leaves out. Real threads share a core more fairly than the simulator's do, so real machines may show less of either.

### Three passes at one end

On 400 machines a pass took 27 to 39 s, and the end of a second night's job of four minutes took 95 s. It scored its result on tonight's rows, the published version on those, and its result on the rows kept with the published version.

| Change | What it gains by itself | Price |
|---|---|---|
| A version's losses on the rows that its last sample had too are taken over, by a digest of each stored row | Samples are the rows of lowest rank, so a table that grows by 1% changes about 1% of them. The third pass shrinks to those, and to reading the weights | 16 bytes a row on the leader, and a SHA-256 of the sample once in a job |
| The published version is scored from a job's first commit on, if 90 s are left, and not only after its first check | The second pass leaves the end of a job that is too short for a check | That job's training runs beside the pass |

Neither was timed on many machines. Running the passes at once would gain only a fill, since the links set their pace. Scoring the last version during its save would need its weights from memory, and was not built.

### A second person's test of those

We ran four nodes with a build that, after each pass, scored all rows again on the job's nodes and dealt out, and compared each row's bits. In 207 passes none differed, and wherever we asked `evaluate`, it gave the job's loss.

| What we tried | What we saw |
|---|---|
| A pipeline, a grid in 8 bits, a grid in mixed precision, and replicas | Passes of 0, 1, 3 and 5 new rows ran on each |
| Between two nights: a row deleted, an input moved by 1e-9, other keys, bags, vectors, dates and weights, and duplicates | Exactly the changed rows were new |
| Labels or an input turned round, and a refit that swaps two columns | Each night was withheld |
| A plain refit, a search and a widening before the next night | Shared rows were taken over, with the same bits |
| During the pass ahead of a corrupt night: `STOP TRAINING`, a killed worker, a killed leader, and a leader paused for 8 s | Each night was withheld, with `evaluate`'s losses on both samples |

Two things cost time, and stay. A pass ahead that a worker's death ends is not tried again, so it falls to the job's end. And one that a stop cuts short runs on, so the end's first pass took 9.1 s where others took about 5.
Short memory was tested only in the executor. The three new tests failed once we had undone the overlap and the pass ahead, and left the label out of the digest.

### The check for a constant

It was not among those passes. Only a model **without** a holdout gets it, and only if its training loss has not beaten a constant's, so there is no pass of the job's nodes from which it could be taken. It still scores from the gateway.
Moving it needs an order that carries encoded rows, and an attempt that stays open for it. The gateway's way would have to stay, for a leader that takes over at the end, so nothing could be deleted.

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

## A node that recovers before it is left

On a hundred machines beside analysts, attempts were closed for a sick node some 15 to 35 s after it was well again. Once a job gave way, `GrantPolicy` fixed the attempt's end, training stood for that save, and nothing took the decision back.

Now that end is kept apart from those of a stop and a deadline. It is lifted once all the attempt's nodes are trusted again, and the layout for the next attempt is dropped. Training then goes on beside the save, which is committed as any other.
The same holds for an absence or a handover that is called off. A change for the sake of a laggard or of more nodes is never taken back.
A node that keeps relapsing costs a save each time, but its probation grows, and soon outlasts the save.
On four nodes, two absences were called off after 1.5 s. The job stayed in its first attempt, and had the fingerprint of an undisturbed one.

## What a second reader tried

A stop, a worker's kill and the leader's kill during a job's judging each left the undisturbed job's fingerprint, held-out loss and publication. A spare had the same 101 MB of live heap after it had prepared for a model of two million weights. No large program was tried.

## A check that waited for half an hour

In seed 11 of the simulation with tags, a node was cut off one way for a few seconds, just as the nodes were asked to score. The attempt survived, but the call was lost.
It had a timeout of 30 minutes, and the state machine does not time a check, so nothing was committed meanwhile.

| Option | Verdict |
|---|---|
| A shorter timeout | A large model's pass takes minutes, and would fail |
| Send the same call again | A node that has had it would begin a second pass, and wait for peers that never come |
| Close the attempt if a node shows no sign of the order | It needs that sign in every report, and costs iterations for a lost message |
| **Ask until the answer comes, and score each order once** | Chosen. A start works the same way |

A node now answers within 5 s, if only to say that it is still scoring. After 10 s of silence the driver asks again, and waits 5 s longer each time. A refused connection still ends the check at once.
Each order names the oldest that is still awaited, so a node keeps only those answers. The price is that a long pass sends its order again every 5 s.
The mend shifts the schedules, so that seed 11 now has other faults. A scripted schedule therefore loses one order.

**Two more failures of that run were the test's.** In seed 9 of the searches, the best trial had a loss of 1.006, as had the published version, which was lost. It was withheld, as the manual says, but `SearchReferee` took any lost rival for beaten.
It now compares with that rival's record, and so also refuses a publication that it used to demand. Since a rival may have been scored before it was lost, either outcome passes where its record and tonight's rows disagree.
And the thirty schedules of the sampling had met an unreadable piece only by luck. They still run, and five scripted ones now each lose a kept piece's copies, and must finish their job with a quiet run's bits.

A second reader accepted the referee's new rule for a lost rival, which follows the manual and is looser only where the order of loss and scoring decides, and the scripted loss of a piece, which demands more than the luck that it replaces.

## Three mends, tried by someone who did not write them

Six nodes of one thread trained two layers of 3,000 to version 70, with a check of 60,000 rows after every 20 iterations. **All four jobs had one fingerprint and one held-out loss.**

| During a check | What happened |
|---|---|
| Nothing | A pass took 3 to 4.6 s |
| A worker is paused for 3 s | The pass took 6.8 s, so the driver had to ask again. No attempt was lost |
| A worker is paused for 12 s | The next attempt made the check |
| Three absences are announced, and each is called off after 1.5 s | One reached the job, which stayed in its first attempt |

The laggard without tiles was only read, and had a flaw. A layout names the nodes of its last replica alone, so after a shift all the others counted as having no tiles, and six seconds of their speed as lasting.
With three replicas or more, a burst early in an attempt could thus evict a node. `Layout.hasTiles` now knows of replicas.
