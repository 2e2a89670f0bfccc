# A role or another user's name in a header gave HTTP 500, and no line in the audit log

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G24, which holds now
- **Test:** `RightsTest.aRoleOrANameInAHeaderIsRefusedAndRecorded`

**How it showed.** `X-Trino-Role` on a statement, and `X-Trino-User: admin` on a backup, were answered as faults of the server.

**Cause.** Trino refuses them by an exception that nothing mapped to a status.

**Fix.** `RefusedRequests` answers any such user's error with 403 and its reason, which the audit log records as a refusal.

**Cost.** None.

**Second look.** By reading, only a user's error shows its message; any other still gives 500 without one.
