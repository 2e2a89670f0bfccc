# Several gateways cannot all change their addresses at once

- **Area:** catalog
- **Class:** HANG
- **State:** open
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.allGatewaysMoveToOtherAddressesAtOnce`
- **Known issue:** Three or five gateways that are all given new addresses at once wait for their old ones, and `weft recover` fails. Nothing is lost: give them their old addresses back, and move one at a time.

**How it showed.** It is the cousin of [the only gateway's move](only-gateway-could-not-move.md). A folder may move to another address, but these name the addresses that they wait for, and never serve.

**Cause.** Voters are addresses, and only a leader can change them. A recovery needs a majority of the old ones.

**Fix.** None was attempted. The single gateway appends an entry that names itself. Several would first have to agree on whose log goes on, at addresses that no log knows.

**Cost.** None.
