# A job read Iceberg files that were replaced under it

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M311, N214)
- **Reproduction:** none
- **Test:** `AttachedSourcesTest.aJobNoticesThatAFileOfItsSnapshotIsReplaced`

**How it showed.** Another program put files of equal lengths in the place of a table's during a job's scan. The job succeeded, with the bits of neither table.

**Cause.** An Iceberg pin was only a snapshot's id, since the format forbids such a replacement.

**Fix.** The pin also has the size, time and tag of each file of the snapshot, and each scan counts only if a listing after it shows none changed. Pinning the whole folder would need no manifest, but would fail a job for a file that another writer is still filling. The test fails without the fix.

**Cost.** A job reads the snapshot's manifests once more, and lists the table's folder once for each query. It also fails for a changed file that it does not read. A file outside that folder, or one that the keys may not list, is held only to its size and time. A server whose listings lag can still hide a quick replacement.

**A second tester.** On a mount, sound sources trained: at two versions, at a branch and a time, empty, copied with its files outside its folder, beside odd names and a pipe, and with a pruned file gone. Seven jobs beside compaction, or beside folders that came and went, had equal bits. [A symbolic link failed the check](unlisted-iceberg-files-counted-as-changed.md). S3, a catalog service and expiry were not tried.
