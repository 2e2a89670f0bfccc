# With passwords, npm's client cannot cancel its statement

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `GuardedClusterTest.aClientMayCancelItsStatementByItsId`

**How it showed.** `trino.cancel(id)` gets HTTP 403, and the statement runs on.

**Cause.** That client sends `DELETE /v1/query/ID`, which `EndpointFilter` keeps for nodes.

**What was tried.** Nothing yet. The path needs the checks of `KillOwnQuery`.

**Until it is fixed.** Call `system.runtime.kill_query`.
