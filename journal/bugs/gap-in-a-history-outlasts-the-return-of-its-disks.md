# After a restore past a lost version, the gap in a model's history stays if the disks return only after that version has expired

- **Area:** store
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `LossHistoryTest.aVersionKeepsAliveWhatWouldFillTheGapInItsHistory`
- **Known issue:** If you restore a version while the latest is on mislaid disks, tag the latest first. Otherwise the losses of its iterations are gone from the model's history once it expires, even if the disks return.

**How it showed.** By reading. The test shows only that the restored version does not keep the lost manifest alive. Weights are not affected, and reading the gap is an error, never fewer rows.

**Cause.** [The gap](restore-past-a-lost-version-shortened-the-history.md) names the manifest without listing it, so that it is collected once its own version has expired.

**Fix.** None yet, and none was run. Listing the manifest would stop the collection of every older file in the cluster for as long as the model lives, and backups would have to leave out a manifest.
The store needs a reference that keeps a file alive without holding up the collector.

**Cost.** None.
