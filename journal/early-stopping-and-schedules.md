# Early stopping and schedules

## The problem

Both make the database decide something by itself, and a decision that a failure can change would break the promise that the
weights depend only on the definition and the rows.

## Where the verdict is kept

| Option | Why not |
|---|---|
| Score committed versions in the background, and send `STOP TRAINING` | How far training has got by then is a matter of timing. Going back to the right version would take back commits that clients have seen |
| Make a held-out batch part of the program | Every iteration would pay for it, or the planner would need a second kind of iteration. One batch is also a noisy judge |
| Commit, then score, with the nodes waiting | A crash in between leaves a version without its loss, and a second path to recover it. And the nodes idle |
| **Score the version's synced files, and commit the verdict with it** | Chosen |

Only the last was built. Commits are already one at a time and in order, so nothing after the stopping version can be committed,
and the nodes may run ahead meanwhile. The record holds the best loss and the count of setbacks, so a new leader needs nothing else.
The scorer gives the same bits on any layout and its sums are exact, so the loss itself is repeatable: in `HoldoutTest`, a run on one
node and two runs that began on three gave equal losses at all seven checks.

The held-out rows are scored by one more kind of the feed's scans, where they are read. That costs a scan of the whole source for
each check, 0.3 to 0.5 s for a thousand rows on a busy machine. Spooling them once would be cheaper for a large source with a small
holdout, and was built later: see [published versions](published-versions.md).

The first idea was to count setbacks within a job. Then one run and two runs stop at different versions, and `TO VERSION`, which is
meant to be safe to send twice, trains on after a stop. Counting for ever is wrong too: tomorrow's losses are of other rows, and a
nightly model would stop once and for all. So the count goes on exactly while the recipe is the same. The recipes are compared,
and not a stored hash of them, because a restore renames the files in both.

We keep the best version but do not make it the latest. Versions only go up, and readers rely on that. Newer models get both, since the best is
[restored as a higher version](published-versions.md).

## Firing once

A schedule's record holds its next time. The transaction that records the job also moves that time on, and requires the record
unchanged. So there is no state in which a run is started but not noted, or noted but not started, and it does not matter how many
gateways believe that they lead. `UnattendedTest` pauses the leader across a due time and wakes it after the run has ended.

Quartz would have brought its own store and its own locks, beside a catalog that already has both. We use cron-utils for the calendar
only. It skips a time that daylight saving removes, where some crons run it late; `CronTimetableTest` pins that down.
