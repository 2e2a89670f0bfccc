# A lost version whose manifest filled a gap in a history failed every later backup to the same folder

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `LostDisksTest.aLostVersionThatFillsAGapFailsNoLaterBackup`

**How it showed.** By reading, and then in the test, which fails without the fix. A model is restored past a lost version. That version's manifest comes back, and its weights do not. The next backup works, and the one after it fails with "is lost", until the version expires.

**Cause.** A lost version stays in a backup that already has it, and having its manifest was taken for having it. But a manifest that only [fills a gap](gap-in-a-history-outlasts-the-return-of-its-disks.md) is backed up without its weights.

**Fix.** The earlier backup has a version only if its own listing names that version's files as roots.

**Cost.** None.

**Second look.** By reading the change, a version that an earlier backup has whole is among its roots, and so is still never left out. Nothing was found.
