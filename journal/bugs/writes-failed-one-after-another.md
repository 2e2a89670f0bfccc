# Without a majority, writes to one table failed one after another, 30 seconds apart

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** A3, which holds now
- **Test:** `TableCommitterTest.writesThatQueueWithoutAMajorityGiveUpTogether`, `OutagesTest`

**How it showed.** The fourth writer failed after two minutes.

**Cause.** Each began its own half minute of waiting only once it had the table's lock.

**Fix.** The half minute begins before the lock, and the wait for the lock can be cancelled. A commit whose turn does not come in time goes ahead without it, since turns only spare conflicts.
The cousin was the queue for slots: statements then still failed in waves, five seconds apart, the last after 47 s. Now one that is over 20 s old does not wait if another has just waited in vain, and the last of 16 writers failed after 35 s. `OutagesTest` tests new code, so it was never run without it.

**Cost.** None.

**Second look.** By reading, the half minute now covers the wait for the turn, and a commit without its turn is still checked against the catalog.
