# `weft away` allowed a stop that halted the catalog

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q6), and an independent test of operations
- **Reproduction:** Q6
- **Test:** `LeaveRuleTest`, `AbsentGatewayTest.noNodeMayLeaveThatTheCatalogNeeds`

**How it showed.** It cleared a witness that was needed while a gateway was down. It also cleared a gateway beside vacant seats, or beside one whose disk or link had failed.

**Cause.** It had a rule of its own, which counted only the gateways that were members and served SQL.

**Fix.** The leader judges by the rules that decide its commits (`LeaveRule`), and counts a follower only if that has synced the last commit. [Drains ask it too](drain-did-not-ask-the-catalog.md).

**Cost.** `system.nodes` calls the leader once for each node that is about to leave.
