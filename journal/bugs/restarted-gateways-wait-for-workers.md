# Gateways that restart together do not serve until half of the workers are up

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a second reading of the known issues, and an independent test of the catalog's fixes
- **Reproduction:** none
- **Test:** `WitnessedGatewayTest.aColdStartWaitsForMostSeatsAndForNoOtherWorker`

**How it showed.** [P94](../promises.md) says that gateways go on once all of them are up. `weft local start --only 0` of a stopped pair printed nothing for 80 s; only the gateway's log gave the reason. It now names the stopped nodes after 20 s.

**Cause.** It is the price of [the fix for gateways on old disks](gateways-serve-until-a-late-worker-objects.md), which only workers can tell from sound ones. We keep that fix, since it prevents a loss.
The test had been changed to restart the gateways in turn. Both readers found that weaker, so it is back as it was.

**Fix.** It was closed in part by changing the promise. P94 and the defence against old disks [exclude each other](../losses-without-a-fix.md#the-fourth-reading), and we chose the defence. A start now waits for most of [a panel that always binds](../witnesses.md#a-panel-that-always-binds), which is at most four workers in a cluster of any size. With one or two workers it waits for each.
`AbsentGatewayTest.allGatewaysNeedNoWitness` demanded service without workers, and gave way to tests of the stop and its end.
