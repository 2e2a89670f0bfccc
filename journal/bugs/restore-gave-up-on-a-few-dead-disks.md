# A restore gave up after trying a few nodes with dead disks, though others were sound

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the store's simulation (seeds 47000544 and 47100458, with backups)
- **Reproduction:** none
- **Test:** `ArchiveWriterTest.aRestoreFindsTheOneNodeThatCanDoIt`

**How it showed.** Several nodes ran on with dead disks. Long after the last fault, reading a backup back failed with "The disk of machine … failed". Nothing was lost.

**Cause.** The dealer remembered only who had failed in the last round, and gave up after three rounds without success. It could spend all three on dead disks.

**Fix.** It remembers who has failed since the last success, and prefers the others. A round counts towards the three only if it has tried nobody new.

**Cost.** Trouble that every node shares, such as a full target, is reported some seconds later. The patience of 90 s still bounds that.
