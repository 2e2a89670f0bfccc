# A restore of one table or model guessed its records from their keys

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Z8)
- **Reproduction:** none
- **Test:** `RecordKindsTest`

**How it showed.** By reading. A new kind of record could have been forgotten by a drop or by a partial restore, as a model's comment once was.

**Cause.** `RestoredPart` took every key that held the object's id, and not the lists by which drops and write-offs go.

**Fix.** It uses those lists. The test uses a catalog well, and fails on any record of a backup that restoring each object does not double, or that dropping them all leaves.

**Cost.** None.
