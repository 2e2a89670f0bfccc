# A write to an attached catalog could begin its commit after SETTLE WRITES had succeeded

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Reproduction:** none
- **Test:** `WriteOutcomesTest.aWriteToAnAttachedCatalogDoesNotBeginAfterASettlingThatItsGatewayHasMissed`, `WriteOutcomesTest.aWriteToAnAttachedCatalogDoesNotBeginAfterASettlingDuringItsWait`

**How it showed.** It was found by reading, and both tests failed before the fix.

**Cause.** The gateway looked for the user's last settling in its own copy of the catalog, which is stale after a pause or a cut, and only before it waited for the client. A commit in the cluster's catalog is still fenced off then, but one in other storage is not.

**Fix.** After the wait the gateway reads the catalog through a majority, and waits again if the user has settled meanwhile. [A commit that has begun](attached-commit-outlives-the-settling.md) is still not held back.

**Cost.** One more read of the catalog for each commit to an attached catalog. Without a majority of the gateways such a write fails with `CATALOG_UNAVAILABLE`.

**Second look.** By reading, the read through a majority is the last step before the commit, and a wait that follows a new settling is followed by another read. Nothing was found beyond the open bug.
