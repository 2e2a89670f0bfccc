# Several gateways could not all change their addresses at once

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.allGatewaysMoveToOtherAddressesAtOnce`, `RejoinRuleTest.gatewaysThatHaveMovedGoOnOnlyIfAllAnswerAndMostHaveTheirDisksAndNoOldOneRuns`

**How it showed.** It is the cousin of [the only gateway's move](only-gateway-could-not-move.md). A folder may move to another address, but these named the addresses that they waited for, and never served.

**Cause.** Voters are addresses, and only a leader could change them. A recovery needed a majority of the old ones.

**Fix.** `weft recover` now moves them. Every new gateway must answer, no old address may, and a majority must have their disks, so the newest of their logs has every commit. That gateway appends an entry that names the new voters, in a new lineage.
The others cannot vote by logs that do not name them. Once they see that entry, they move their logs to `cluster/abandoned-*`, and are filled afresh. Each step can be repeated, and none deletes anything.

**Cost.** Until the others are filled, one gateway has the only log in use.

**Second look.** The rule was read for two gateways that both take themselves for the newest, for a gateway that keeps its address, and for an old one that still runs. No fork or lost commit was found.
