# A lost terminal, or one broken connection, cancels a backup

- **Area:** store
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of the operator's tools
- **Reproduction:** none
- **Test:** `LostTerminalTest.aBackupOutlastsItsCommandsTerminal`

**How it showed.** After SIGHUP, or a poll that failed, the target had no new backup.

**Cause.** `JobFollower` cancels the job in a shutdown hook, and whenever its session is closed.

**Until it is fixed.** Use `nohup`, and repeat failed backups.
