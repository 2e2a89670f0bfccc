# A lost terminal, or one broken connection, cancelled a backup

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the operator's tools
- **Reproduction:** none
- **Test:** `LostTerminalTest.aBackupOutlastsItsCommandsTerminal`

**How it showed.** After SIGHUP, or a poll that failed, the target had no new backup.

**Cause.** `JobFollower` cancels the job in a shutdown hook, and whenever its session is closed.

**Fix.** It cancels only on SIGINT, and when it finds that it does not share the folder.

**Cost.** SIGTERM to the command no longer cancels the job.
