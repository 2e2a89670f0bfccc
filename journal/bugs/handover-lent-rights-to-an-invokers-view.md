# A handover lent its receiver's rights to the text of a view with `SECURITY INVOKER`

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a review of roles as owners, before their release
- **Test:** `TeamsTest.aHandoverLendsNoRightsToTheTextOfAnInvokersView`

**How it showed.** An administrator's view read a user's view with `SECURITY INVOKER`, which that user then pointed at a table that he could not grant. Readers were refused until `DROP USER ... REASSIGN OWNED TO admin`, and then saw the table.

**Cause.** Such a view lends no rights by itself, so a handover did not judge it. But the views and models of its owner, or of anyone if that is an administrator, trust its text.

**Fix.** Its text is judged like any view's. If the former owner could not have granted all that it reads, nothing lends it rights until its new owner grants on it or replaces it. Its own readers and grants stay.
