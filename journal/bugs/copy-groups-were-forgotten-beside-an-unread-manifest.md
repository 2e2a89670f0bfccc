# Copy groups were forgotten while their manifest was unread

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q1, Y7)
- **Reproduction:** none
- **Test:** `StoreNodeTest.aGroupThatSeemsEmptyStaysWhileAManifestIsUnread`, `StoreNodeTest.aForgottenGroupIsRecordedAgainWhenACopyOfALiveFileTurnsUp`

**How it showed.** After ten minutes on old disks, files stayed lost when the newer disks returned. `weft restore --lost-files` advised giving up rows that it had put back.

**Cause.** A new leader could not read the manifest, took the groups of its files for empty, and deleted them. Nothing recorded a group again.

**Fix.** No group counts as empty while a manifest is unread. A group that live files name is recorded again as soon as a node reports a copy.

**Cost.** Empty groups stay while any manifest is lost.
