# A drained gateway that woke up took statements, which never reached the audit log

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the operator's tools, on 8d073bea
- **Reproduction:** none
- **Test:** `DrainedGatewayTest`

**How it showed.** A frozen gateway was drained as dead, and woke. Through it, `CREATE USER` and `GRANT administrators` succeeded for the whole cluster, and were never in the other gateways' `system.audit`. Its `weft status` called every node down, and its inserts failed for that reason. All three tests failed without the fix.

**Cause.** It keeps its vote, and so its way to the catalog, until it is replaced. But the others send heartbeats only to members, and copy the audit log only from them. Only `/ready` asked whether the gateway was still one.

**Fix.** Once it has learnt of its removal, `DrainedGate` refuses new statements and transfers with HTTP 410, and a command with several gateways goes on to the next. It may carry out a statement before it learns, so it also offers its log to the members, which copy it as they do each other's.

**Cost.** There is one more call between gateways, `audit.offer`. Events that a drained gateway had not passed on stay on its disk if it never again reaches a member.
