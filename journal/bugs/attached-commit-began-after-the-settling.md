# A write to an attached catalog could begin its commit after SETTLE WRITES had succeeded

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `WriteOutcomesTest.aWriteToAnAttachedCatalogDoesNotBeginAfterASettlingThatItsGatewayHasMissed`, `WriteOutcomesTest.aWriteToAnAttachedCatalogDoesNotBeginAfterASettlingDuringItsWait`

**How it showed.** It was found by reading, and both tests failed before the fix.

**Cause.** The gateway looked for the user's last settling in its own copy of the catalog, which is stale after a pause or a cut, and only before it waited for the client. A commit in the cluster's catalog is still fenced off then, but one in other storage is not.

**Fix.** At first the gateway read the catalog through a majority after the wait. Now it [records the commit there](attached-commit-outlives-the-settling.md), which fails if the user has settled meanwhile, and then waits again.

**Cost.** Without a majority of the gateways such a write fails with `CATALOG_UNAVAILABLE`.

**Second look.** By reading, nothing was found in the first fix beyond the commit that has begun.
