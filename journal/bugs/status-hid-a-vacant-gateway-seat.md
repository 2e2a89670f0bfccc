# `weft status` said that all was well while a drained gateway had not been replaced

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `OperatorTest.aGatewayIsDrainedOnlyWhenItIsDown`

**How it showed.** By reading. With one of three gateways drained, the command showed every node as up and exited with 0, although the loss of one more would stop the catalog. The test was not run without the fix.

**Cause.** A drained gateway is no member any more, but its vote is still counted.

**Fix.** `system.nodes` tells how many gateways have a vote, and `weft status` says when fewer are members.

**Cost.** `system.nodes` gains the column `gateway_seats`. `weft status` exits with 1 until the gateway is replaced.

**Second look.** By reading the change, the seats are counted from the voters, so a vacancy shows until it is filled. Nothing was found.
