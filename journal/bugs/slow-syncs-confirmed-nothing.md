# While a sync took over 1.5 s, no change was ever confirmed

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B20, which holds now
- **Test:** `GatewayDiskTest.aCommitWaitsForASlowDiskAndReturnsOnlyOnceItsGatewayShowsIt`

**How it showed.** Every change was made, and every statement failed.

**Cause.** Each try had 1.5 s, and the next appended the change again and waited for a sync of its own.

**Fix.** A resend waits for the first try. A leader that is still writing says so, and a commit then waits for up to 30 s in place of five.
The cousin is not mended: if most of several gateways take over 1.5 s for a sync, [they hold no leader](slow-disks-hold-no-leader.md) until their disks are faster.

**Cost.** The call that submits a change carries its id.

**Second look.** Reading Ratis for slow followers found [entries that were acknowledged and never written](follower-acknowledged-entries-it-never-wrote.md), which is fixed. The cousin above is now an open bug.
