# After a leader was resumed from a snapshot, `weft recover` could give up its last confirmed changes although a running gateway had them

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the simulation of witnesses
- **Reproduction:** none
- **Test:** `ResumedGatewayTest.aRecoveryGivesUpNeitherOfTwoBranchesIfOnlyTheWitnessesKnowWhichWasConfirmed`, `WitnessSimulationTest.racksSlowDisksAndRecoveriesLoseNothingThatARunningGatewayHas`

**How it showed.** A leader confirmed a change with one follower and the witnesses, and was resumed before that follower learned of the commit. It wrote another branch to the third gateway, and the witnesses were lost. A recovery took the branch that most gateways had.

**Cause.** A recovery [kept only what a gateway knew to be confirmed](recovery-passed-over-a-running-gateway.md). Here only the witnesses knew.

**Fix.** Each gateway also shows the entries beyond its last known commit, and any of those may be confirmed. One that lacks some takes them before it may vote. If two such ends have parted, the command names both and changes nothing, also with `--yes`. The witnesses settle it when they return, or the operator takes one branch away. Our first fix compared only ends of one term, and one of 70,000 schedules lost a change by that: a lost leader had confirmed the older end.
The first test demanded that the command pick the confirmed branch by itself. It cannot: a leader that is resumed twice leaves the same logs with the other branch confirmed.

**Cost.** Such a recovery needs the operator's choice.
