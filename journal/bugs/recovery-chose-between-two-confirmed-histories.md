# `weft recover` chose between two confirmed histories without a word

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reading of the recovery, which left it as a lead
- **Reproduction:** none
- **Test:** `SurvivorsTest.twoConfirmedBranchesAreRefused`, `CatalogRecoveryTest.aRecoveryChoosesNeitherOfTwoConfirmedHistories`

**How it showed.** All gateways are put back to old disks and confirm other changes. One then gets its newer disk again. The check before a recovery refused nothing, although each side had confirmed what the other lacked.

**Cause.** `Survivors` compared only the logs that had every confirmed entry. There was none, or the one of the later term passed for it, as Raft has it. And a log showed nothing from before its own last commit, where the shorter history ends.

**Fix.** Two logs of one lineage have parted if each lacks the other's last commit. Each gateway also shows its entries at the others' last commits. The command names both, and changes nothing. It cannot tell if the longer history has put that entry into an image. Gateways that elect a leader by themselves [still go on from the newest log](gateways-serve-until-a-late-worker-objects.md).

**Cost.** Such a recovery needs the operator's choice.
