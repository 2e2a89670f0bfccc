# After the secret was changed, an attached catalog failed without saying why

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the operator's tools, on 8d073bea
- **Reproduction:** none
- **Test:** `NodeOptionsTest.underAnotherSecretAStatementIsToldToGiveACatalogsCredentialsAgain`

**How it showed.** After a change of the secret, or a restore into a cluster with another, each statement on a catalog with keys failed with "Catalog 'lake' failed to initialize and is disabled". Its code was `CATALOG_UNAVAILABLE`, which tells a client to wait for a majority of the gateways.

**Cause.** The advice for this case reached only the gateway's log, since the engine's record of a failed catalog holds no reason.

**Fix.** An `UnopenedCatalog` stands in for it, and tells a statement to give the credentials again. For any other failure it points to the log, because such a message may name the catalog's location and the user's rights have not yet been checked. The code is `CATALOG_NOT_AVAILABLE`. The test fails on the code before the fix.

**Cost.** None.

**Second look.** After a change of the secret, 47 statements and listings were run on the old and the new code. Those that use the catalog gave the advice, none reached the system tables of its stand-in, and listings, other catalogs and `DROP CATALOG` worked as before.
