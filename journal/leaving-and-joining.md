# Nodes that leave and join a job

## The problem

With a node killed every five minutes and restarted, `rack` [kept 88% of its goodput](runs-on-real-machines.md#kills-residual-blocks-and-adam). Each kill cost two attempts, one without the node and one with it,
and each was laid out afresh, so that nearly all tiles came over the network. A node that was only sick was never left. And an attempt had rules and bans of its own for silent and uncallable nodes, beside the cluster's.

## Who decides

A job now gives evidence, and follows the judge's verdicts. It doubts a node that misses a call or is blamed for a broken link, and accuses one that the inquest finds at fault.
A verdict takes the node from every job. So a node that failed for want of memory, or by an error that may be the model's, is only avoided by that job.

Three things stayed with the job, since the judge cannot know them.

- How long to wait for a node that is down depends on the unsaved work. A node that is down because it cannot be called, while its reports go on, gets no wait. We first gave it the usual one, and an old test rightly failed.
- A standstill ends the attempt and blames nobody. So do ten seconds of silence from most agents, as after a long pause of the driver. A few silent ones end it too, and are accused.
  We first only accused them, and waited for the verdict. But a job keeps the nodes that it cannot do without, and would have waited a minute for agents that were gone.
- A link between two workers times out by itself, since no gateway sees it. That is evidence for the inquest.

A sick node is left at the next commit, once the attempt without it has been planned. One that pauses or has a slow link would stretch that commit by its own factor, so it may stand still for 4 s, or a tenth of the unsaved time,
and take half of that time in all. At first it got only those 4 s, which [threw work away on a real slow link](eight-bits-on-real-machines.md#real-slow-links-and-disks).
One with a slow disk does not slow the iterations, and is waited for as long as anything moves. An absent node is waited for.

## Keeping the layout

A spare takes the place, and nothing else moves. Without one, the node's tiles go to the others of their grids, and the borders are evened out. If that costs over 3% more than the node's share, a fresh plan is made for comparison,
and then one of its kind with the nodes in their old order. The share of weights that stay on their node, for three matrices of 8,192 by 8,192 (`RebalancingTest`):

| Nodes, and the lost place | Fresh | Kept | Planned time, kept over fresh |
|---|--:|--:|--:|
| 12, the first | 2% | 51% | 1.00 |
| 12, the eighth | 14% | 60% | 1.00 |
| 25 | 10% | 87% | 1.05 |
| 100 | 3% | 95% | 1.00 |

We had guessed over 60% for twelve nodes. But a small grid changes its shape when it loses a node.

A new leader needs the layout too. Storing it would put 14 kB into the log at every shift, so the leader asks eight nodes instead. A wrong answer costs only time.

## Joining

| Option | Verdict |
|---|---|
| A commit and a new attempt | Remains for keyed tables, whose rows are spread by the number of nodes, and for a plan that would have to give up more for lack of memory |
| The newcomer replays the attempt's schedules, to learn what the frames have left where | Not built. It grows with the night's iterations and shifts |
| A node sends the newcomer that state | Not built. It needs a second protocol on the links |
| **All begin their frames again at an agreed iteration, as if from a commit** | Built |

The others first move the version to where a run of the old layout would load it, which as a rule moves only light slots, and drop all else. From there the move to the new layout is a function of the two layouts alone.
A frame that has begun may hold four iterations, so a node joins four iterations after it is announced. The driver grants that iteration only when every node has acknowledged the newcomer, so that none refuses its links.
Before all that the newcomer binds the program, which takes a cold node seconds.

A version is committed when all nodes that had joined by then have saved it. The check that the tiles cover the model, and the fencing, are as before.

Leaving in place was not built. It would spare one commit and a load from the nodes' own disks, but a sick node would have to send its tiles, and places would need renumbering. So a job with a large `commit_every` keeps an absent node until its next multiple.

## What a kill costs

Twelve nodes of one thread and 1 GB shared eight cores of a busy Zen 5 EPYC, and trained five layers of 3,072 at about 0.45 s an iteration. A worker was killed five minutes after an earlier kill, and started again 20 s later.
The machine's load changed too much for a quiet run to be compared, so these are the parts, from the log and `system.iterations`. It is one kill.

| | Seconds |
|---|--:|
| Until the attempt is closed | 0.13 |
| Planning and opening the next | 0.27 |
| Loading and connecting, beyond two usual iterations | 0.5 |
| Twelve unsaved iterations and a part, computed again | 5.7 |
| One node of twelve is missing for 52 s, of which it took 30 to start (computed from its share) | 4.3 |
| Taking it in | Lost in the noise |

That is 10.9 s of 300, which leaves 96%. The two large parts are those that layouts cannot touch. The unsaved work is [already at Young's optimum](commits-and-recovery.md#how-often-to-commit-and-how-long-to-wait), so only cheaper commits would cut it.
On `rack`, where a commit delays training by about 0.4 s, that optimum alone costs 15 s of 300, so we expect it to stay below 95% there. A job's first kill costs more, since it then commits as on a quiet night.

In the same run a node that paused for 3 s of every 4 was judged sick after 9.8 s, and the job ran without it after 15.1 s. An announced node was left at a commit 5 s after `weft away`, and the next attempt opened 40 ms later.
On six nodes, a run with a killed worker, an announced restart and a killed leader had the fingerprint of a quiet run at version 447.
