# Two branches of a resumed leader stopped the catalog although a gateway knew which was committed

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the simulation of witnesses
- **Reproduction:** none
- **Test:** `WitnessSimulationTest.twoBranchesNeedNoOperator`

**How it showed.** One of 70,000 schedules, seed 60187, elected no leader after its faults had ended, and the referee had no excuse for that.

**Cause.** The vote of a gateway on the other branch counted only if most witnesses had overruled it. These had seen an entry that no gateway still had.

**Fix.** It also counts if the candidate's branch is committed as far. The next 70,000 then showed seed 7983, in which a few witnesses had merely seen more than the rest. So one witness is now enough, if all answer and none has seen another branch. Where nobody knows which branch was confirmed, the catalog still stops, and [a recovery](recovery-can-take-an-unconfirmed-branch.md) is needed.

**Cost.** None.
