# `weft restore` committed versions with one copy, and `min_copies` said 2

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** I3, which holds now
- **Test:** `LostDisksTest.aLostPartOfTheHistoryHarmsNothingElse`, `StoreNodeTest.aWriteHasTwoCopiesWhileADrainWaitsForAnotherMachine`

**How it showed.** A restore beside a waiting drain wrote one copy of each file, and kept the backup's `min_copies`.

**Cause.** The single copy was that of [the waiting drain](waiting-drain-left-new-files-one-copy.md). The number was copied unread.

**Fix.** In a cluster of several machines a restore now gets two copies or fails. Each version records no more copies than the restore's worst file got, which is 1 on a single machine. A restore with versions also hears from a majority of all members first; no test shows that. With the number copied unread again, the first test fails: it finds 3 and 2 on a single machine.

**Cost.** None.

**Second look.** By reading, manifests count towards the worst file as data does, and the number is taken only after the last file is written. It is also raised from 1 to 2 where no file fell short.
