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
| The arithmetic of training, whose long sums add in any order | About a third of the bytes at `target`. But then no other engine could stand in, and every owed check, search and new leader would have to lay out a run to get the same bits |
| **The arithmetic of `predict`** | Chosen. A loss has the bits that it always had, and that `evaluate` gives |

## How it works

The driver sends all nodes one order: a version, the rows and a layout. `ForwardSchedule` places the scoring step as training's frames are placed. `ForwardShare` reads tiles, features and vectors on a thread of its own, and the run's threads do the rest.
The node where the predictions end turns them into each row's loss. The validator sums those exactly, and remembers them for the job, so a standard error or a constant's loss needs no further pass. The verdict is still `HoldoutReview`'s.

- **Urgency.** The lowest urgency alone would starve a check on a busy node until training had run out of uncommitted versions, 200 iterations later. So a check yields to four iterations, and then goes first.
- **Memory.** Nothing flows back in a forward pass, so a thin first layer would flood the next. The rows pass in rounds of about a batch, and the last prediction of each goes back to the nodes that take rows in.
- **Faults.** A node that cannot read its input goes on with zeros and says so, since stopping would leave the others waiting and a frame half done. The files are then dealt out as before, which also gives the right message. A lost node ends the attempt, as ever.
- **The end.** The nodes stay until the result is judged. The published version is scored on tonight's rows after the first check, so the end scores only the result: on tonight's rows unless its last iteration was a check, and on the kept ones.

Dealing files out stays for a job that has no attempt: owed checks, a search's verdict, and a leader that takes over at the very end. `holdout_rows = 0` still scores within its scan.
