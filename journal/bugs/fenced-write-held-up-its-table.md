# A write that was fenced off held up the other writes to its table on its gateway

- **Area:** sql
- **Class:** HANG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `TableCommitterTest.aCommitThatWaitsForItsClientLetsOthersHaveTheTable`

**How it showed.** After a gateway had been paused and `SETTLE WRITES` had been sent, other inserts into the same table through that gateway were slow.

**Cause.** Commits to one table take turns on a gateway. One that lost to [the fence](write-committed-after-the-look.md) waited for its client, for up to two minutes, and kept its turn. Each other commit waited 30 seconds for it.

**Fix.** A commit gives up its turn as soon as it has to wait for its client. Turns only spare conflicts, so it needs none to go on.

**Cost.** None.

**Second look.** By reading, the wait is announced by the thread that holds the turn, since the witness and the listener are both bound to that thread alone, and the turn is ended once. Nothing was found.
