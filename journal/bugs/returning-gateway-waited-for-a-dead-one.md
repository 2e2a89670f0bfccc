# Beside one or two workers, a gateway that returned after another had died in its absence waited for the dead one

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (A302). The new rule of liveness finds the case with a dead worker too
- **Reproduction:** A302
- **Test:** `AbsentGatewayTest.aGatewayReturnsAfterAnotherHasDiedInItsAbsence`, `WitnessSimulationTest.theManualsPromiseNeedsEachRule`

**How it showed.** One gateway was down for ten seconds, and another died meanwhile. The first started again, and neither voted nor answered.

**Cause.** The two that were left had named themselves the panel's core. A restart had to hear all of the core, since a leader in it needs no witness, and could go on counting a lost acknowledgement.
If one of two workers was dead as well, no quorum could do without the dead member of the core either.

**Fix.** The gateways that have kept running now promise a later term too, so one member of the core is enough. Five gateways need no core. A core beside one of two witnesses names that witness, which can then stand in for a member. [The argument](../serving-with-the-nodes-that-are-up.md#a-restart-beside-dead-nodes) is in the design.

**Cost.** One more call to each running gateway at such a restart. A panel's `core` may now hold a worker's address, and those that are stored keep their meaning. If the named witness dies just as the other returns, a gateway of the core cannot restart until the core has been named again, within a second.

The test on real gateways was seen to fail without the fix.
