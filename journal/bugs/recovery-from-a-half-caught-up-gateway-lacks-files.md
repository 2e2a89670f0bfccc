# A recovery from a gateway that was still catching up may name files that are gone

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `InterruptedCatchUpTest.theFileThatTheSurvivorNamesIsStillThere`
- **Known issue:** If a gateway returns after an absence, and all the others lose their disks before it has caught up, the catalog that `weft recover` goes on with may name deleted files. Restore such tables and models from a backup.

**How it showed.** It was found by reading. The test gives the returning gateway an earlier copy of another's log, which stands for the part that it had been sent. The recovered catalog named a file that had no holder.

**Cause.** While a gateway is down, [only the files that its own catalog may name are kept](recover-found-its-files-collected.md). On its way back it passes through later revisions, whose files were collected.

**Fix.** None was attempted. Keeping every file while a gateway is down would do it, but a running job's checkpoints would then fill the disks. The other way is for a returning gateway to catch up in one step, by an image.

**Cost.** None.
