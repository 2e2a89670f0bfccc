# An older release opened a newer one's folders, and deleted its tagged versions

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** J2, which holds now
- **Test:** `IdentityTest.anOlderFolderIsMarkedAsNewerAtTheFirstStart`, `UpgradeTest`

**How it showed.** After an upgrade from 93ebad7 and a return to it, the older release started without a word. Its next `TRAIN` deleted a version that was
tagged and published. It also restored the newer release's backups.

**Cause.** Records had gained fields, and the catalog had gained kinds of record, but folders and backups still said format 1. Unknown fields are ignored, so nothing else could notice.

**Fix.** `DataFormat` is the one number of folders and backups, and is now 2. This release reads 1 and 2, and marks a folder before it writes anything else there.
Two other ways led an older release to newer data, and are shut too. An older node could join newer gateways, so the handshake's version rose.
An older `weft backup` would have labelled a newer gateway's records as format 1, so the version in the path of backups and restores is now the format.

**Cost.** The format of folders and backups rose from 1 to 2, the handshake from 4 to 5, and the backup protocol from `v1` to `v2`. An upgrade needs all nodes stopped, and there is no way back
but an older backup. 93ebad7 still opens the folders of ad0d0f4c, since both are released and say 1.

**Second look.** By reading, the mark is written before anything else in the folder, and a crash between its two copies leaves the one that older releases read marked.
