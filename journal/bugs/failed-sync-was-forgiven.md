# A reopened replica could acknowledge an entry that was only in the system's cache

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `CatalogFolderTest.theNewestSegmentAndImageAreWrittenAnew`

**How it showed.** It was found by reading, and has never been seen.

**Cause.** After a failed sync, Linux may keep showing bytes that it will not write, and a second sync reports nothing. Ratis reads its log back, and takes all of it for durable.

**Fix.** The newest segment and the newest image, which are the only files that can be in that state, are copied to new files, synced and renamed before each start. The test checks only that they are new files, and fails when the image is left as it is. No test makes the system drop a write.

**Cost.** Each start writes up to 2 MB and one image.

**Second look.** By reading, the newest segment is written anew before Ratis starts, on every path.
