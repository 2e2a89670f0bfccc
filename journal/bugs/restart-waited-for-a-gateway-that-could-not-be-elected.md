# A restarted gateway would vote only for one that was cut off from the witnesses

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the simulation's rule of liveness, in 1 of 20,000 schedules
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.aGatewayRestartsBesideOneThatHasTheLongestLogAndCannotBeElected`, `WitnessSimulationTest.aRestartBesideACutOffGatewayWithTheLongestLogElectsAnother`

**How it showed.** A leader was cut off from the witnesses and from one gateway, with unconfirmed entries in its log. The third gateway restarted, and reached both. Nobody was elected while the cut lasted.

**Cause.** The restarted one took the longest log that it heard of for its bound, and so refused the only candidate that could win.

**Fix.** After eight seconds without a leader, it hears the witnesses [as if the longest logs were absent](../serving-with-the-nodes-that-are-up.md#a-log-that-cannot-win). On real gateways that first took a minute, since the cut-off candidate kept raising the term. A gateway whose election has failed for want of witnesses now stands aside for six seconds, unless they come within its reach.

**Cost.** A probe before such a gateway stands again.

The test on real gateways was seen to fail without the fix.
