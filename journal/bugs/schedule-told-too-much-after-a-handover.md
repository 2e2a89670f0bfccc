# A schedule showed its jobs to whoever had set it, and a source's rows to a new owner

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a review of roles as owners, before their release
- **Test:** `TeamsTest.aScheduleTellsNothingToWhoeverMayNotSeeItsModelOrSource`

**How it showed.** A member who had left a role still saw each night's job of its model in `system.jobs`. `SHOW SCHEDULES` showed a new owner, to whom the source was closed, an error that quoted one of its values.

**Cause.** Both took it for granted that whoever sets a schedule owns the model for good, and may read its source.

**Fix.** A scheduled job is seen by rights to its model alone. The reasons in `SHOW SCHEDULES` are hidden while a handover keeps the source closed.
