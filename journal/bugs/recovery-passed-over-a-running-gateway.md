# `weft recover` gave up confirmed changes that a running gateway had

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q5)
- **Reproduction:** Q5
- **Test:** `RecoveryBesideRunningGatewayTest`, `ResumedGatewayTest.ofTwoBranchesARecoveryTakesTheConfirmedOne`

**How it showed.** The one gateway that had three inserts ran, but its disk took no writes. The command asked nothing and went on from an older log.

**Cause.** Any failed call counted as absence. So the same befell a gateway that was starting, paused, or cut off from the others but not from the operator. And of two branches that a resumed leader had left, the longer won.

**Fix.** The command first has every gateway call all the others (`Survivors`). A gateway runs if it answers anything, or its port accepts a connection. Unless each that runs shows its log to all, the command names it and changes nothing, also with `--yes`. The 15 s in which a gateway may go on without proof hold only in rounds in which all of those answer.
A gateway whose log has parted from an entry that another knows to be confirmed drops its branch before the witnesses are dismissed. [One case is left](recovery-can-take-an-unconfirmed-branch.md). A process that has not yet opened its port, or that nobody reaches, cannot be told from a stopped one.

**Cost.** Two more rounds of calls in a recovery. To give up a sick gateway's changes, the operator must stop it.
