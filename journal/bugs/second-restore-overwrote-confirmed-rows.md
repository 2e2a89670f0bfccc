# Repeating a restore that had broken off overwrote rows that were confirmed meanwhile

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E7, which holds now
- **Test:** `RestoreRulesTest.whatIsWrittenAfterARestoreBrokeOffIsNeverOverwritten`, `RestoreRulesTest.aRestoreAppearsWholeOrNotAtAll`

**How it showed.** A gateway died during the restore of a catalog of over 256 kB. Some tables were there and took writes. The second restore put the backup's tables in their place.

**Cause.** The records went in by several transactions, each visible at once, and a mark let the same backup skip the test for an empty cluster.

**Fix.** The records are staged under `restore/staged/`, where nothing looks for them. One transaction then moves them all into place, on condition that the cluster is still empty. For that, a catalog transaction can now delete or move all that is under a prefix (`Transaction.Sweep`). A restore that breaks off has changed nothing, and the leader deletes what it staged once its lease has ended. Also tried: a write during the restore, which now refuses the restore, and two restores at once, of which the earlier gives way.

**Cost.** A transaction in the catalog's log has a new field, `sweeps`, which is absent in older logs. Gateways of an older release would ignore it, so the handshake between nodes has a new number. A restore takes two more commits.

**Second look.** By reading, staged records keep their files alive and keep them through the move. One run of `weft faults --backups --break-restores --guarded` (seed 283534, 4 nodes, 60 s) kept every rule; it killed a node in each of three restores, of which one broke off and was repeated.
