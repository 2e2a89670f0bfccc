# After a restore past a lost version, the history was silently shorter

- **Area:** store
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H13, which holds now
- **Test:** `LostDisksTest.aRestorePastALostVersionNamesTheGapInTheHistory`

**How it showed.** Version 100 had lost every copy. After `RESTORE VERSION 50`, iterations 51 to 100 were absent from `m.history`, with no error.

**Cause.** `SharedContent` fell back to an older version's history, and recorded no gap.

**Fix.** The gap becomes a segment that names the lost manifest. Reading it fails and names the iterations, or succeeds if the manifest is back.

**Cost.** None.

**Second look.** By reading, a gap always gives an error. It [outlasted the return of the disks](gap-in-a-history-outlasts-the-return-of-its-disks.md), which is fixed too.
