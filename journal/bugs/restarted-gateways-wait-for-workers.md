# Gateways that restart together do not serve until half of the workers are up

- **Area:** catalog
- **Class:** PROMISE
- **State:** open
- **Found by:** a second reading of the known issues, and an independent test of the catalog's fixes
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.allGatewaysNeedNoWitness`

**How it showed.** [P94](../promises.md) says that gateways go on once all of them are up. `weft local start --only 0` of a stopped pair printed nothing for 80 s; only the gateway's log gave the reason. It now names the stopped nodes after 20 s.

**Cause.** It is the price of [the fix for gateways on old disks](gateways-serve-until-a-late-worker-objects.md), which only workers can tell from sound ones. We keep that fix, since it prevents a loss.
The test had been changed to restart the gateways in turn. Both readers found that weaker, so it is back as it was.

**Until it is fixed.** Start the workers too, or run `weft recover` if they are gone.
