# One wrong clock ended dropped tables and earlier versions

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q2, M3, L3)
- **Reproduction:** Q2, M3, L3, which hold now
- **Test:** `HistoryKeeperTest.aDropStaysForTheRetentionWhateverItsDate`, `WrongClockTest.itsChangesAndJobsAreDatedByTheOthers`, `RunningTimeTest.itGoesOnAfterARestartWhateverTheWallClockSays`, `AuditLimitsTest.whatASlowClockWritesIsNotTheFirstToGo`

**How it showed.** A drop through a gateway that was two days behind was purged in seconds. A leader that had booted two days ahead purged all history.

**Cause.** The leader compared its own wall clock with dates from other gateways' clocks. By reading, kept copies and the files of an unfinished restore expired in the same way, and a slow clock's audit files were the first to go.

**Fix.** History and restores' files go by [time that the gateways have seen pass](../catalog-time.md), and kept copies by their node's running time. A write to the audit log counts as later than all that its gateway holds. Backups expire by their numbers, and absences by a monotonic clock, as before.

**Cost.** One small commit every five minutes. History stays up to a sixteenth longer, and for as long again as the cluster was down.
