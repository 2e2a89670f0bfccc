# Old disks under most of several gateways go unnoticed, although a running worker knows better

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.gatewaysThatAreAllOnOldDisksAnswerNothingWhileAWorkerKnowsBetter`
- **Known issue:** If most of three or five gateways are put back to old copies of their disks, they serve the old catalog without a warning, and the changes since are lost. Put back the disk of only one gateway at a time, and let it catch up.

**How it showed.** All three gateways were put back while a worker ran on. They answered from the old catalog.

**Cause.** Gateways vouch only for each other. Workers are [witnesses](old-disk-of-the-only-gateway-went-unnoticed.md) only for a cluster's single gateway.

**Fix.** None was attempted. The lost changes cannot be brought back, but the gateways could stop and say so. The single gateway's rule does not carry over: it compares a revision with what one process found on its disk, and one of several may rightly start behind. The leader would have to judge, and the doubt would have to bind all gateways.

**Cost.** None.
