# A gateway that was absent during a recovery never rejoined

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B10, which holds now
- **Test:** `CatalogRecoveryTest.aGatewayThatMissedARecoveryNeverShowsItsHistoryAndRejoins`

**How it showed.** It said "it is catching up" without end, if its image lay beyond the recovered log.

**Cause.** Ratis never replaces what a replica has applied.

**Fix.** When a leader of a later lineage shows a committed entry or an image that cannot be in one log with its own, the gateway moves its catalog to `cluster/abandoned-*`, and is filled afresh. An entry that is not committed yet proves nothing, and the leader is asked to show it again.
The first attempt passed such an entry on to Ratis, whose answer sent the leader beyond the end of its own log, so that it never showed one again. The reproduction found that, and the test did not.

**Cost.** None.

**Second look.** A tester read with logs that are longer, shorter and restarted, and with a survivor whose own tail was uncommitted: each is set aside, or replaced by Ratis. `ReplicaTest.aHistoryIsGivenUpOnlyForAnEntryOfARecoveryThatIsCommitted` forces the answer to an entry that is not committed.
