# A restore that does not fit, or is cancelled, keeps its room for a day

- **Area:** store
- **Class:** PROMISE
- **State:** open
- **Found by:** the outside check of 377fade0 (Y2)
- **Reproduction:** none
- **Test:** `RestoresTest.aCancelledRestoreGivesUpItsFiles`

**How it showed.** After the restore had failed, a write that fitted before failed too.

**Cause.** Its checkpoints stay however it ends.

**Until it is fixed.** Add room and restore again, or wait a day.
