# With one of three gateways down, restarting a second stopped the catalog, although workers were running

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.twoGatewaysWithSoundDisksServeWhileTheThirdIsDown`, `AbsentGatewayTest.anOldDiskThatLacksAWitnessedChangeWaitsForTheGatewayThatHasIt`, `AbsentGatewayTest.aSingleWitnessVouchesForNoGatewayThatTheOthersMayHaveLeftOut`, `AbsentGatewayTest.witnessesThatArePutBackWithAGatewayDoNotVouchForIt`, `WitnessSimulationTest`

**How it showed.** Two gateways with sound disks ran, and served nothing until the third was back.

**Cause.** A gateway that starts cannot know whether its disk is an old copy, which lacks a change that only the dead gateway has.

**Fix.** Workers [witness](../witnesses.md) every change that some gateway lacks. So the running gateway and the witnesses together know of all that was confirmed, and the restarted one goes on if either log has that. One worker is enough. [Gateways alone](restart-with-a-gateway-down-stops-the-catalog.md) still wait.

**Cost.** The restarted gateway waits two seconds, and there is an election. It still waits for the third gateway if its disk is empty, if no other gateway has kept running, if most witnesses restarted with it, or, with one or two workers, if it stopped within a moment of the third.
It also waits if it stopped just as the leader named a panel that does not bind. The leader makes sure of its quorum first, so that moment is about one commit long. No test arranges it.
