# The wait for a third copy began again whenever every gateway restarted

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `ThirdCopyPolicyTest.theWaitGoesOnWhenEveryGatewayRestarts`

**How it showed.** The documents admitted it, against [P85](../promises.md). A single gateway that restarted every few minutes never made a third copy. The test fails without the fix.

**Cause.** The wait was counted only in each gateway's memory.

**Fix.** At its first look, a gateway counts the time that has passed by the versions' own records. The time of day can only bring a copy forward, so a wrong clock is no worse than the bug was.
`UpgradeTest` now turns third copies off, since its old versions would get theirs at once, and that changes which of them are kept.

**Cost.** After a restart a copy may come sooner than in five minutes.

**Second look.** By reading, the first look comes as the gateway starts, and can only shorten a wait. Nothing was found.
