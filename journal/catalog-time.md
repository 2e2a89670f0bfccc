# One time for the catalog

## The problem

Each gateway dated its own commits, and the leader deleted by its own wall clock. An outside check showed on real processes that one wrong clock purged all history, that it made
`FOR TIMESTAMP AS OF` read the wrong version, and that a pause gave one past moment two answers.

The first guess was one clock that never goes back. It cannot do both jobs. A date must be able to go back, or one day from the future freezes reads by time for that day. An age must never leap, or a lone gateway that boots with a wrong date deletes everything.
So there are two things. The options below were reasoned through, and only the chosen ones were built.

## Ages

| Option | Why not |
|---|---|
| Expire by the median clock | A lone gateway is its own median |
| Store a count of seen time beside each date | Old and restored records have none, and each kind of record needs the field |
| Count in the leader's memory | A cluster that restarts daily would never let go |
| **One record of how old some revisions are** | Chosen. Every record has a revision, so nothing is migrated, and a snapshot carries its own horizon |

The leader adds to `Ages` every five minutes, or 32 times in a shorter retention. Old marks are thinned, so history stays up to a sixteenth longer. Time in which no gateway runs does not count, and history of an earlier release stays a whole retention after the upgrade.
A node's kept copies are not in the catalog, so they go by that node's own `RunningTime`.

## Dates

| Option | Why not |
|---|---|
| Refuse writes on a gateway that is far off | It costs availability, and a pause still backdates a commit |
| Take the date with the snapshot, and refuse a stale one | Any tolerance leaves two answers within it, and a slow rule might never commit |
| A date in each log entry | It changes the log's format, and a version's record is rewritten by merges, so the date must get into the value anyway |
| **The leader replaces a stand-in as it logs the change** | Chosen. The log and the state machine are as they were |

A commit is dated before it is visible. So a read by time asks the leader to wait for those that are dated by its moment, and looks at a second snapshot if the answer would be the current version. Making every read wait would have put slow disks into every query.

When the median itself was wrong, dates are out of order, and they cannot say which was the wrong one: 0, 100, 10 comes from a clock that was ahead or from one that was behind.
A version whose end is still in the future is known to be misdated. If that leaves no version for a moment, or several, the read is refused. "The newest wins" would have let one write under a slow clock stand for all earlier versions.
A version that is dated before an earlier one may have been committed at any time since, so it counts only as far back as its age reaches.

## Steps back

A quiet table's dates stay in order through a step back, so the step needs a record of its own.

| Option | Why not |
|---|---|
| Refuse all moments that a step repeats | After a clock that was a day ahead, new commits could not be read by time for a day |
| Keep the last time in the leader's memory | A restart is the likeliest moment for a clock to change |
| **Note the moments that were read, and record a step with the first change that it misdates** | Chosen: `ReadMoments`, `CommitDater` and `SetBack` |

A moment that was read is in doubt at once. The others that a step repeats are in doubt once the time before the step has come again, since until then the clock may have been put right.
If no leader saw the step, a moment that nobody had read goes by the dates, and keeps that answer. `ClockSimulationTest` simulates clocks that start wrong and jump, and leaders that change.

A backup holds the records, and a restore adds them to its cluster's. A record is deleted once its time has passed and no version is dated within it. A change that a new leader dates in that time again, in the moment of that deletion, would lack it.

## What is left

Two gateways that disagree, and have never heard a third, go by the leader's clock. A lone gateway's dates are as wrong as its clock. `now()` is the clock of the statement's gateway, and a model's `committed_at` that of the gateway that commits. Jobs' time limits, their schedules and `now()` in their sources go by the median.
