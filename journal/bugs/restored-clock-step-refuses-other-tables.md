# Restoring one table from a cluster whose clock was set back makes other tables refuse reads by time

- **Area:** store
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of reads by time
- **Reproduction:** none
- **Test:** `TimeTravelTest.aStepBackThatCameWithAnotherTableLeavesThisOneReadable`
- **Known issue:** After a restore from a cluster whose clock was set back, other tables may refuse `FOR TIMESTAMP AS OF` for the moments that the step repeated. Use `FOR VERSION AS OF`.

**How it showed.** A cluster with a right clock created a table, and read it by time. It then restored another table, from a cluster whose clock had gone back over that moment. The first table now refused the same read. No answer was wrong.

**Cause.** [A restore adds the backup's steps](restore-forgot-a-step-back-of-the-clock.md) to the cluster's, and a `SetBack` names no table. It spares versions from before its revision, but `TimeTravel` learns a version's revision from its predecessor, which a table's oldest version lacks.

**What was tried.** Nothing. A restored step could belong to its table, and would then have to follow that through each change of its id. Where it did not, a refusal would become a wrong answer.

**Until it is fixed.** Name one of the table's `$versions` with `FOR VERSION AS OF`.
