# A leader that could not reach the witnesses kept the lead, and every gateway waited

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (A301)
- **Reproduction:** A301
- **Test:** `AbsentGatewayTest.aLeaderThatIsCutOffFromTheWitnessesHandsOver`, `WitnessSimulationTest.theManualsPromiseNeedsEachRule`

**How it showed.** Among three gateways and three workers, the leader's links to two workers were cut. Nothing was read or committed for as long as that lasted, although the other five nodes reached each other.

**Cause.** Every commit and read needs the leader's own links to the witnesses. Raft looks only at its links to the gateways.

**Fix.** A leader that is held up, or has committed nothing yet, looks twice a second whether it reaches a quorum. After two seconds without one it asks the others, and has one that does stand for election (`Relief`). A witness whose disk takes no writes counts as out of reach. [The design](../serving-with-the-nodes-that-are-up.md#a-leader-without-its-witnesses) has the options.

**Cost.** A handover costs running jobs an attempt, as any change of the leader does.

The test on real gateways was seen to fail without the fix.
