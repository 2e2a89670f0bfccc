# Files were collected that a gateway in the midst of a catch-up would have gone back to

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `StoreNodeTest.aGatewayKeepsTheFilesOfTheCatalogThatItWouldGoBackToUntilItHasCaughtUp`

**How it showed.** By reading; it was not forced in a cluster. If over 2 MB are committed during a round of maintenance, a gateway can pass that round's revision and still be short of the leader.
Had the others lost their disks just then, the recovery would have [gone back](recovery-from-a-half-caught-up-gateway-lacks-files.md) to a catalog whose files the round had deleted. The test stands in for such a gateway, and fails without the fix.

**Cause.** The collector asked only which revision a gateway had applied.

**Fix.** A gateway counts as behind until its catch-up is whole.

**Cost.** A round that meets such a gateway deletes nothing.

**Second look.** By reading, a goal is met by the first message that brings the leader's whole log, under any later leader too, so a running gateway cannot hold up the collector for good. Nothing was found.
