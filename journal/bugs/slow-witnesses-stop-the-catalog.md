# Workers whose syncs took seconds kept the only gateway from writing, and several gateways from replacing a dead leader

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q8, Q10)
- **Reproduction:** Q8, Q10
- **Test:** `ResumedGatewayTest.theOnlyGatewayWaitsForSlowJurors`, `ResumedGatewayTest.aWorkersCallWaitsForSlowJurorsToo`, `ResumedGatewayTest.slowWitnessesElectALeader`, `JurySimulationTest`

**How it showed.** Most witnesses took two or three seconds for a sync. The error called them absent, and advised a recovery.

**Cause.** `Summons` and `Ballot` waited 1.5 s for an answer that needs a sync. Each failed election raised the term, which needed another.

**Fix.** A juror answers within half a second with the revision that it has saved, and a call waits up to 30 s until most have saved its own. A worker whose call times out asks whether that is why, and then waits as long. To count jurors that are still writing would have been faster, but the simulation loses changes by it.
A witness whose last sync was slow saves a term 1,000 beyond the one that it promises, so the next elections need no sync. A candidate takes up a later term that it hears from a witness. The ballot's limit, which [protects restarts](slow-disks-hold-no-leader.md), is as it was.
The first tests delayed calls, which no such fix could pass. They now slow the disk.

**Cost.** Calls wait up to 30 s, and no longer 5, while most jurors' disks hang. A slow witness that restarts just after an election can cause one more. By reading, one that restarts while its syncs take over 2 s still vouches for no gateway's restart until they are faster.
