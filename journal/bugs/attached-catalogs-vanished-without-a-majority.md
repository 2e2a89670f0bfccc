# Around a loss of the majority, attached catalogs were denied, and listings left them out

- **Area:** access
- **Class:** WRONG
- **State:** fixed
- **Found by:** the check of the promises on a guarded cluster (seed 770333), on a84f818c
- **Reproduction:** none
- **Test:** `CatalogOutageTest.anUncheckedPasswordIsToldToRetryRatherThanShownFewerCatalogs`

**How it showed.** While two of three gateways were paused, users with every right to an attached catalog got "Access Denied". If the majority came back between the check of the password and the statement,
`SHOW CATALOGS` and JDBC's list of tables succeeded without that catalog. A script got 22 such answers in 507.

**Cause.** A password that no majority has confirmed gives no rights. Weft's own tables then tell the client to try again, but `SystemGuard` answered that the user has no access.

**Fix.** It tells the client to try again too. The catalogs that are open to all are not affected, so `system.jobs` still answers. The test failed without the fix, and the script holds now.

**Cost.** Without a majority, `SHOW CATALOGS` fails on a guarded cluster that has attached catalogs, where it gave a shorter list.

**Second look.** Around three pauses of the majority of real gateways, each of 817 answers was right or an advice to retry. Without a majority, `system.jobs` and `tpch` still answered beside an attached catalog.
