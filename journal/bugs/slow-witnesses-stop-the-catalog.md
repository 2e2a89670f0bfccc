# Workers whose syncs take seconds keep the only gateway from writing, and several gateways from replacing a dead leader

- **Area:** catalog
- **Class:** HANG
- **State:** open
- **Found by:** the outside check of 377fade0 (Q8, Q10)
- **Reproduction:** Q8, Q10
- **Test:** `ResumedGatewayTest.theOnlyGatewayWaitsForSlowJurors`, `ResumedGatewayTest.slowWitnessesElectALeader`

**How it showed.** Most witnesses took two or three seconds for a sync. The error called them absent, and advised a recovery.

**Cause.** `Summons` and `Ballot` wait 1.5 s for an answer that needs a sync. Each failed election raises the term, which needs another.

**Fix.** None yet. A witness could say that it is still writing. The ballot's limit also [protects restarts](slow-disks-hold-no-leader.md), so a change to it must be simulated.

**Until it is fixed.** Relieve the disks of the workers that the error names, and do not run `weft recover`.
