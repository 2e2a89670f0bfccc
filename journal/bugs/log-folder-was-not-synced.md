# The folder of the catalog's log was not synced after a segment or a term was saved

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `CatalogFolderTest.theNameOfANewSegmentIsSyncedBeforeAChangeInItIsConfirmed`

**How it showed.** It was found by reading, and has never been seen.

**Cause.** Ratis syncs its files but not their directory, so on some file systems a power loss can take a new segment with confirmed entries.

**Fix.** Before each sync of the log, the directory is synced if the segments' names have changed. It is also synced before a vote is given or asked for, and after an image has been received.
Since ext4 and XFS hide the fault, the test watches for the sync itself, and fails without it. No test watches the syncs around a vote.

**Cost.** One listing of a small directory for each sync of the log, and one more sync for each segment and vote.

**Second look.** By reading Ratis's writer: it calls the sync of the directory before each flush, and fails the write if that fails. A segment that is made and finished within one batch of 2 MB has its name synced only with the next flush.
