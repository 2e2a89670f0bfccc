# One slow check of the catalog's files put off the next by a hundred times as long

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `GatewayDiskTest.aCheckOfTheFilesThatWasHeldUpDoesNotPutOffTheNext`

**How it showed.** On busy cores, `GatewayDiskTest.aLeaderWhoseFilesHaveRottedStillFillsAnEmptyGateway` failed in both of two fresh JVMs: the leader sent its rotten image for 90 seconds, and the empty gateway never joined.

**Cause.** `FolderScrubber` paused for a hundred times as long as its last reading had taken. The first reading runs in cold code, and on one busy core we saw pauses of up to three minutes. A gateway that was paused for an hour in the midst of a reading would have looked again after four days.

**Fix.** The pause follows from the size of the files. The first test is unchanged. The one cousin, `ThirdCopyPolicy`, also waits by how long its work took, but has an upper bound.

**Cost.** None.

**Second look.** The scrubber was read, and nothing was found.
