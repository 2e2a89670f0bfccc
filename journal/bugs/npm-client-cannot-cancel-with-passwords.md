# With passwords, npm's client could not cancel its statement

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `GuardedClusterTest.aClientMayCancelItsStatementByItsId`, `ProtocolTest.aStatementThatHasNotBegunCanBeCancelledByItsId`

**How it showed.** `trino.cancel(id)` got HTTP 403, and the statement ran on. Without passwords, so did one that had not yet become a query.

**Cause.** That client sends `DELETE /v1/query/ID`, which `EndpointFilter` kept for nodes, and which knows nothing of admission.

**Fix.** That one request is open to clients, and Trino checks whose query it is. `CancelById` spares those of a dropped user of the same name, and cancels the sender's own statement while it waits.

**Cost.** None.
