# An account of the fixes since 377fade0

We again added no feature and did no work on speed. An outside check had left 132 reproductions, and the release had admitted 109 weaknesses. [The index](bugs/README.md) has every bug, and [the checks](promise-checks.md) every run.

The table counts the files of `bugs/` that were open in 377fade0 or have been added since. The outside check found 108 of the 281 new ones. Many of the rest were made by a fix, and were in no release.

| Class | Fixed | Open |
|---|--:|--:|
| Confirmed data lost | 40 | 3 |
| A wrong answer | 87 | 0 |
| A security hole | 11 | 0 |
| A node that ends, or grows without a bound | 7 | 0 |
| Something that never ends | 16 | 2 |
| Any other broken promise | 117 | 15 |
| **All** | **278** | **20** |

Not every fix was tried by someone else, and not every test was seen to fail without its fix.

## The search had not run dry

The last three searches found 16 bugs in under an hour, those who then attacked the fixes found nine more, and the last check two. So **there are surely more.** Few needed a fault.
Many of the wrong answers were in two places: what a view means after its sources change, and what an older release's views and models mean after the upgrade. Each fix there was followed by another find.

## What can still lose data

| Bug | What was tried | What is left to try |
|---|---|---|
| [A gateway that is resumed from a snapshot of its memory](bugs/gateway-resumed-from-memory-forgets-commits.md) | A jury of three is built. Among four workers it stopped in 976 of 3,000 schedules. Four witnesses of five cut the forks from 27 to 2, but broke two promises of service | A panel that always binds |
| [Most gateways start on old disks while the workers that know better are down](bugs/gateways-serve-until-a-late-worker-objects.md) | Restarted gateways wait for half of the workers. A second reader accepts that two workers allow no fix | A jury for every commit, among five workers or more |
| [Disks that were replaced in turn, and return together](bugs/writes-are-lost-if-disks-replaced-in-turn-return-together.md) | The catalog records each node's mount, and the error names the folders that have the files | We know of nothing |

The other 17 cost time, space or availability, refuse valid work, or let a refit overlook a change. The [known issues](../README.md#known-issues) say what to do about each, and their files what was tried. For several nothing was.
[The table of the release's weaknesses](known-issues-of-377fade0.md) still has 20 open rows and 8 unsettled ones, and three fault tests that are weaker than they were.

## What the fixes cost

[Training, lookups and scans](cost-of-the-fixes.md) take as long as they did, as far as three runs can tell. The other costs were not timed.

- All nodes upgrade together, to format 4. [The changelog](../CHANGELOG.md) has the steps, among them a `REFIT` for models that cast a time to a short text, and new owners for views that another user had replaced.
- The catalog stops in two cases in which 377fade0 served: the only gateway without two of its three workers, and gateways that restart together without half of theirs. The second breaks P94, and is [an open bug](bugs/restarted-gateways-wait-for-workers.md).
- Queries use at most one core for each 256 MB of heap.
- Some files, unloads and views that worked are refused, where their meaning is in doubt.

## What was never shown

The night of two hours [has not passed](testing.md#the-eighth-night). Its weights, answers, threads, open files and disks now keep their limits, and a gateway's memory does not.
No fault run has had the three small changes that followed [the last check](promise-checks.md#the-last-check-on-8e4a261d).
The sentences that [had been weakened](promises-at-377fade0.md) have mostly not been restored. Nothing ran on real machines, on ARM, or against a real Glue or Hive metastore.
