# Checks in the executor

## The problem

A check dealt the files of held-out rows to all nodes, and each scored its files as it would a query's rows. So each node loaded the whole version, or, if that was too large, sent float32 activations and sums to the holder of every tile.
That took 42 s for six billion parameters on 400 nodes, commits waited for it, and [a job's end took 45 to 99 s](the-users-night.md). With 50 million parameters on four nodes, a check took 2.3 to 5.8 s, and 0.2 s once the weights were cached. So loading was over nine tenths of it.

## The options

| Option | Verdict |
|---|---|
| A frame of the check between two iterations' frames | A frame holds up to four iterations, and a timed job's last one is not known when it is cut. The next iteration would wait for it. It cannot score the published version |
| A second run on the same nodes | No change to the executor, but new links for every check, and threads that compete with training's |
| **Frames aside, in the same run** | Chosen. They share its threads, links and memory, and no iteration waits for them |
| Weights from the frozen version in memory | It saves reading a file that the node has just written. But tiles may have shifted, keyed rows change in place, and other versions need the file anyway. Not built |
| **Weights from the saved version, by the job's layout** | Chosen. A node reads its own tiles, as a rule from its own disk, and any version can be scored, also one of another program |
| The arithmetic of training, whose long sums add in any order | Far fewer bytes at `target`. But then no other engine could stand in, and every owed check, search and new leader would have to lay out a run to get the same bits |
| **The arithmetic of `predict`** | Chosen. A loss has the bits that it always had, and that `evaluate` gives |

## How it works

The driver sends all nodes one order: a version, the rows and a layout. `ForwardSchedule` places the scoring step as training's frames are placed. `ForwardShare` reads tiles, features and vectors on a thread of its own, and the run's threads do the rest.
The node where the predictions end turns them into each row's loss. The validator sums those exactly, and remembers them for the job, so a standard error or a constant's loss needs no further pass. The verdict is still `HoldoutReview`'s.

- **Urgency.** The lowest urgency alone would starve a check on a busy node until training had run out of uncommitted versions, 200 iterations later. So a check yields to four iterations, and then goes first.
- **Memory.** Nothing flows back in a forward pass, so a thin first layer would flood the next. The rows pass in rounds of about a batch, and a prediction from the middle of each goes back to the nodes that take rows in. Where memory is short, it is the last.
- **Faults.** A node that cannot read its input goes on with zeros and says so, since stopping would leave the others waiting and a frame half done. The files are then dealt out as before, which also gives the right message. A lost node ends the attempt, as ever.
- **The end.** The nodes stay until the result is judged. The published version is scored on tonight's rows [beside the training](starts-and-ends.md#three-passes-at-one-end), so the end scores only the result: on tonight's rows unless its last iteration was a check, and on those of the kept ones that differ.

Dealing files out stays for a job that has no attempt: owed checks, a search's verdict, and a leader that takes over at the very end. `holdout_rows = 0` still scores within its scan.

## What it gains

The model has 50 million parameters in 8 bits and the default optimizer. It trained on four local nodes, on eleven cores of a busy Zen 5, in three jobs of 25 to 27 iterations with a check of 4,096 rows after every ten. The fingerprints and held-out losses were equal.
Old and new ran in turn, but the three old runs of that series passed their limit of 150 s. So the only whole old run is an earlier one, on a machine that was half as busy. The last three new runs were of 267e831d, which is described below. That commit was not kept, so they cannot be run again.

| Seconds | The three jobs | A check | From the last commit to the end |
|---|---|--:|--:|
| Before, the earlier run | 23.7, 29.4, 17.0 | 2.3 to 5.8 | 3.9, 12.3, 5.6 |
| Before, cut off | 39.7; 31.8, 50.0; 32.6, 53.9 | | |
| Now | 17.9, 14.0, 12.6 | 0.8 to 2.1 | 0.8, 0.8, 1.4 |
| | 29.3, 22.9, 19.4 | 1.1 to 3.1 | 1.3, 1.1, 1.3 |
| | 20.1, 12.4, 10.2 | 0.7 to 2.2 | 0.6, 0.6, 0.9 |
| | 34.6, 20.7, 21.9 | 1.5 to 4.6 | 1.5, 0.9, 2.1 |

A check's time is how long its commit waits, while training goes on. On idle nodes a pass takes 0.6 s, where the arithmetic alone takes 0.2 s. The rest should be reading the tiles on one thread, and packing them in each round.
Scoring the published version early saves the end one such pass. The rest of the gain is the executor's.

`target` was not run. These are the planner's prices, for equal nodes and before the grids were lined up. Its price of an iteration there was half of what real machines took, so these may be as hopeful.

| Seconds at `target` | An iteration | A node is busy with a check | A pass from start to end |
|---|--:|--:|--:|
| The test machines' links | 1.18 | 1.6 to 1.9 | 3.3 |
| 10 Gbit/s | 0.66 | 0.7 | 1.4 |

Three quarters of a check's bytes are float32 sums, which is the price of `predict`'s bits. A job's end is its last save and two passes, or three if it made no check. So 2 s for a check and 10 s for the end seemed within reach. On real machines [a pass took 13 s](starts-and-ends.md#why-a-pass-takes-13-s).

## What is left

The check for a constant still scores its rows from the gateway, which is slow for a large model whose loss has not beaten a constant's. 267e831d moved it to the job's nodes, and scored the published version from a job's first commit on.
**That commit and its branch, `w-checks-constant`, no longer exist,** so this paragraph is all that is left of it. It was never merged: it shifts the simulation's schedules, so that none has an unreadable piece, and two searches fail the referee. In the one that we replayed, a trial tied with the recorded loss of a lost published version and was withheld, as the manual says. `SearchReferee` took a lost rival for beaten. [Both faults of the test are mended.](starts-and-ends.md#a-check-that-waited-for-half-an-hour) A hand-written classifier also loads its version on one node, to learn whether it predicts logits.

## A second reader

Someone who did not write it ran four real nodes, with 20,000 held-out rows, an embedding and 8 bits. They killed a worker or the leader, paused either for 20 s, and sent `STOP TRAINING`, each at a check and at a job's end.
All twelve jobs had the quiet run's fingerprint, losses, early stop and verdict, and none hung. Series, text, a mixed regression, a refit, a widening and a new precision had the loss of `evaluate`, on three and four nodes.

A search with the most held-out rows [nearly filled the leader's heap](bugs/held-out-losses-filled-the-leaders-heap.md). What is remembered is now bounded in bytes for the whole gateway.
With twelve trials, the leader's arrays of doubles went from 249 MB to 40.

The loss was also that of `evaluate` around a node's joining within an attempt, and on a node that spilled its weights. Spare nodes, and a cut link between two live nodes, were not tried.
