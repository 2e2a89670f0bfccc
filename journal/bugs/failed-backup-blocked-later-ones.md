# A backup that had filled its disk blocked all later ones

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E27, which holds now
- **Test:** `ArchiveWriterTest.whatAFailedBackupWroteIsKeptIfNeededAndOtherwiseMakesRoom`

**How it showed.** After one backup had run out of space, every later one failed, though the database had shrunk to a few kilobytes.

**Cause.** Files that the index does not list were deleted only after a backup had succeeded.

**Fix.** A backup deletes them as soon as it holds the folder's lock. If the index cannot be read, it deletes nothing and fails.

**Cost.** None.

**Second look.** By reading: files are deleted only under the lock, and only after the index has been synced and read. Nothing was found.
