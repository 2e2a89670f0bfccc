# Iceberg confirmed a write whose files only one node could see

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E24, which holds now
- **Test:** `OtherPeoplesFilesTest.anInsertWhoseFilesTheGatewayCannotSeeIsNotConfirmed`

**How it showed.** A node without its mount wrote into the bare mount point. The `INSERT` was confirmed, and every later scan of the table failed.

**Cause.** Nothing compared the new snapshot with the folder.

**Fix.** Before a version is published, the gateway looks up every data file and delete file that its new snapshots add, and compares the length. That is in the commit itself, so it covers every statement. A gateway that lacks the mount and writes a new table all by itself still cannot notice.

**Cost.** One look-up for each new file, 16 at once, and one reading of the new manifests.

**Second look.** By reading, the refusal is the user's error, so the client's advice does not turn it into an unknown outcome. The check now also covers the list of manifests.
