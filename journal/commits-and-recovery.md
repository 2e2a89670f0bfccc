# Commits and recovery

## The problem

Training must never wait for its own bookkeeping, and yet each of the five promises hangs on that bookkeeping. A node can
die, pause for minutes or lose one link at any point of an iteration or a commit, and so can the gateway that keeps the books.

## One cure for every fault

| Option | Why not |
|---|---|
| Repair a running attempt: give the lost tiles to a spare, and resend what was in flight | The lost node's uncommitted state exists nowhere else, so everyone goes back anyway. Each stage of an iteration would need its own repair, and its own test |
| Put every iteration in the log | Two synced copies of the whole state for each iteration; see the cost below |
| **Close the attempt, and open another from the last committed version** | Chosen |

The first was not built. The third is possible because bits depend on neither layout nor timing, so a replay on other nodes
gives the same weights. It also settles the hardest case for free: a commit whose outcome is unknown needs no inquiry, because
the transaction that opens the next attempt requires the model's versions to be as its author read them. Either the commit came
first and the attempt starts from it, or it comes second and is fenced.

A version is committed by one transaction, after these steps in this order:

1. Every node has reported its file synced on two machines, and its tiles finite.
2. The tiles cover each slot of the state exactly once, and there is a loss for each iteration.
3. The manifest is synced.
4. A majority of all members has answered a probe.

The transaction requires the job's attempt, the list of versions, the list of members that was probed, and the lease under which
the files were written. `JobsTest` plays each of those races.

All decisions are in `job.control`, which has no I/O and no clock. `JobStateMachineTest` runs it against a simulated cluster, with
300 seeded schedules of faults among its cases.

## Staying out of the way

The driver grants iterations ahead, two or a second's worth, whichever is more, and names the versions to keep in the same
grant. Only the latest grant matters and a report repeats whatever was not acknowledged, so each direction needs one message at
most for a node and an iteration. A node reports ten times a second at most, unless it has saved a version or run out of work.
The price is that `STOP TRAINING` must let the granted iterations finish: it took 0.84 s in the run below.

By default the time between commits is the last commit's duration divided by 3%, between a second and a minute. That duration is
wall time, most of which overlaps training, so the rule errs towards committing less often.

400 iterations of a model with 25 MB of state, on five two-core processes. They shared a machine whose load average rose from 33
to 65 on 32 cores, so only the first row stands clear of the noise, and the 3% is not confirmed by this. A [better measurement](desk.md#what-a-commit-costs)
later found 1.2%.

| Commits | Seconds, two runs |
|---|---|
| Every iteration | 15.8, 17.5 |
| Every tenth | 7.5, 7.1 |
| Default | 7.4, 5.3 |
| The last only | 8.0, 4.4 |

From the signal until `system.jobs` showed a finished iteration of a later attempt, on the same cluster, once each:

| | `kill -9` | `SIGSTOP` |
|---|---|---|
| A worker | 1.0 s | 5.6 s |
| The leading gateway | 2.0 s | 9.6 s |

## Whom to leave out

Heartbeats find dead and paused nodes, but two workers that cannot reach each other both look well from a gateway. Having every
node probe every other would be 160,000 calls on 400 nodes. Instead the executor's links notice their own silence, and each
failing node names a peer. A node that fails drops its other links, so the accusations spread; the driver listens for 300 ms and
follows them to their end, a node that accuses nobody or a circle. That node is left out for 20 s, and twice as long each
further time, until it has been well for half an hour. If most nodes seem to fail at once, nobody is left out, since it was more likely the driver that was cut off.
At first this was tested only in simulation and with paused processes. The [fault campaign](fault-campaign.md) has since put it through real
one-way partitions and broken links. The bans have since [passed to the cluster's judge](leaving-and-joining.md#who-decides).

## Lost versions

**The problem:** both copies of a version may be lost, and going on from an older one would make versions go backwards.
So each job's first commit also records its *recipe*: the definition as it was then, and the source's snapshot. A recipe is kept
while any version that it made is. So a version whose files are gone can be replayed from the latest whole one before it, even
after `ALTER MODEL`, and gets its new files only if the fingerprint is the same.

Files that are merely out of reach are waited for. Replaying them would be just as right, but might take hours, where a restart
takes seconds.

## History

A loss for each iteration would swamp the catalog, and a file for each commit would leave thousands. The latest 128 losses ride in
the version's manifest, which is written anyway. Older ones are in segments that versions share, merged like a binary counter.

## What went wrong

- **Both copies corrupt, and the job went round for ever.** The check before an attempt read one byte of each doubtful file. The
  store keeps damaged copies for the sake of their good chunks, so that byte was there, and the nodes then failed on the bad
  one. A file with no good copy is now read to its end.
- **JDBC's `execute` did not wait for `TRAIN`.** It returns as soon as it knows the columns, and closing the statement then
  cancelled the query, sometimes before the job existed. The gateway now withholds a command's columns until it has succeeded.
- **A planned change of layout committed a version that `commit_every` had not named.** The simulation found it. The change now
  waits for the next multiple.
- **The speed shown was half the real one** (about 8,500 samples a second in a run that averaged 18,400). It averaged the time
  per iteration over reports, and slow reports hold few iterations. It is now recent time over recent iterations.
- **A plan that fitted in memory ran out of it.** With 2.8 GB of weights on eight nodes of 1,792 MB, two versions of a tile are
  nine tenths of a node's budget. Taking large buffers from the far end of the pool cured it, so small ones must have been
  settling in the hole that the older version left.
- **Wrong weights under AVX2**, with nothing in the logs. The comparison of two clusters in `TrainingPromisesTest` failed on a
  build that still had a miscompiled mask in the wire encoder.

## How often to commit, and how long to wait

With a kill every five minutes, a job kept 80% of its speed, and most of the loss was the half minute of work that lay unsaved on average. Committing every 20 s always would
cost every quiet night 2%. So the interval now follows Young's rule, the root of twice the cost of a commit times the time between failures. `FailureHistory` takes that time from the job's
last four failures, and it grows again while none comes. A job that has seen no failure commits as before.
In [one run of `rack`](runs-on-real-machines.md#mixed-precision-against-the-first-release) with three kills, the job then kept about 87% of its speed, against a target of 90%. A [later pair of equal length](runs-on-real-machines.md#kills-residual-blocks-and-adam) gave 88%.

A pause had the opposite problem: the job gave up on a node after the same few seconds, whether a second's work was at stake or a minute's. It now waits a fifth of the time that is unsaved, between 4 and 12 s,
after the node is found to be down, and not at all if less than 4 s is unsaved. Waiting for as long as the work is worth is the textbook answer, and we tried it first. But it costs that much for
every machine that loses power, and an older test, which we kept, rightly asks that an absence be given up on within 6 s while half a minute is at stake.
