# Checks that a stop has no time for

**The problem.** A stop must end in seconds and lose no iteration, and early stopping must end at the same version however the runs fall. A check of held-out rows may scan for an hour, so [one of the three gave way](bugs/stop-during-a-long-check-drops-iterations.md).

| Option | Against it |
|---|---|
| Wait for the scan | The stop takes an hour |
| End at the last commit | What we had. It drops iterations |
| Commit unchecked, and forget the check | A stop would move the early stop |
| Commit only the version that is being checked | The nodes have run on by up to eight versions |
| **Commit all, and owe the checks** | Chosen, and the only one that was built |

A version's record lists the versions that are unchecked, and they are kept. A clone takes them along. A job on the same course scores them first, by their own recipe, and amends the records. One on another course counts afresh anyway.
Without `patience` nothing depends on a check, so none is owed. An unchecked version that is lost goes without its check.

An owed check might have been the last, and then nothing after it may be committed. So a job is granted no iteration beyond the first check at which its patience can run out. It waits there for the verdict. We did not measure that cost, which is at most the time of the checks.

We had thought that the stopped job's rows were gone by then, which is why this was put off. But a version keeps its recipe, and that its tables.

In the simulation, `CheckReferee` works out each trend as if no check had been skipped. Its first 30 schedules skipped 45 checks, and made some up 12 times.
