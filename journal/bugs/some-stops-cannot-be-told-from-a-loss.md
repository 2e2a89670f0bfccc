# In three states the catalog stays stopped although enough nodes are up, because going on could lose a change

- **Area:** catalog
- **Class:** HANG
- **State:** open
- **Found by:** an independent test of bcc05fe3 (A303 and its leads), and the simulation's rule of liveness
- **Reproduction:** none
- **Test:** `WitnessSimulationTest.aPanelThatWasLoggedWithDeadSeatsGivesWay`
- **Known issue:** Three rare stops last although enough nodes are up: a gateway restarts together with most witnesses while another is down; two more nodes go at once from three gateways that are left with one witness; or new witnesses die while they are being seated. Bring the absent nodes back, or run `weft recover`.

**How it showed.** Each is an exception that the simulation's `Manual` needs. The third includes a catalog in which bcc05fe3 had [seated dead workers](leader-seated-dead-workers.md).

**Cause.** The nodes that are up are the same in every bit as in a run in which they lack a confirmed change, and in which the documents promise that nothing is lost.

**Fix.** None is possible, by [three arguments](../serving-with-the-nodes-that-are-up.md#what-cannot-be-promised), which nobody else has checked yet. With all gateways up, `weft recover` ends the third and loses nothing (`WitnessSimulationTest.aRecoveryEndsTheStopUnderAPanelOfDeadSeats`).

**Cost.** None. Safety was chosen over availability.
