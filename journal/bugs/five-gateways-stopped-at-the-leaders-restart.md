# Five gateways stayed stopped when the leader restarted beside a dead gateway and a dead worker

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (O306)
- **Reproduction:** O306
- **Test:** `AbsentGatewayTest.theLeaderOfFiveRestartsBesideADeadGatewayAndADeadWorker`, `RejoinRuleTest.aMajorityThatHasKeptRunningVouchesEvenForAnEmptyDisk`, `WitnessSimulationTest.theManualsPromiseNeedsEachRule`

**How it showed.** Five of seven nodes were up again, and nothing was committed. A follower's restart worked.

**Cause.** The three gateways that had kept running could elect nobody without the fourth. That one waited for a leader, for all gateways, or for both witnesses.

**Fix.** A running majority vouches for a restart, even on an empty disk, once it has promised a later term. It is [the same rule](../serving-with-the-nodes-that-are-up.md#a-restart-beside-dead-nodes) as for [a returning gateway](returning-gateway-waited-for-a-dead-one.md).

**Cost.** As there.

The test on real gateways was seen to fail without the fix.
