# Gateways on old disks were advised only to give the newer changes up

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** someone who tried the panel that always binds on real processes, before its release
- **Reproduction:** none
- **Test:** `HoldUpTest.gatewaysThatLackAChangeAreToldOfTheirNewerDisksBeforeARecovery`, `WitnessedGatewayTest.allGatewaysStopWithoutMostWitnessesUntil`

**How it showed.** Three gateways were put back to old copies, and stopped. They advised waiting for a worker, or `weft recover`, although the newer disks would have cured it without a loss.
And with two witnesses down and all gateways up, the error began with "no majority of the gateways answers".

**Cause.** Both texts were written for a panel that counted only while a gateway was absent. Old disks under all gateways used to reach `Timeline`, whose error names the newer disks. Now the witnesses stop them first.

**Fix.** The reason names the newer disks before the recovery, and the error names the witnesses beside the gateways.

**Cost.** None.
