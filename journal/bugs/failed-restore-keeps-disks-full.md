# A restore that did not fit, or was cancelled, kept its room for a day

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y2)
- **Reproduction:** none
- **Test:** `RestoresTest.aCancelledRestoreGivesUpItsFiles`, `RestoresTest.oneThatDoesNotFitGivesThemUp`

**How it showed.** After the restore had failed, a write that fitted before failed too.

**Cause.** Its checkpoints stay however it ends.

**Fix.** It deletes them when a disk is full or its user cancels it. They stay where a second try can use them: after a lost gateway, a damaged file or a taken name.

**Cost.** A restore that is repeated after room was added reads everything again.
