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
At first a gateway that had also been replaced never learnt, since it gets no more entries, and so it failed its clients' commands for lack of a majority. A tester found that. Now a gateway that knows no leader asks the others each second whether it was removed, and believes a catalog that is newer than its own. `CatalogRecoveryTest.aDrainedGatewayThatGetsNoEntriesLearnsOfItsRemovalFromTheOthers` was run only with that change.

**Cost.** There are two more calls between gateways, `audit.offer` and `member.removed`. Events that a drained gateway had not passed on stay on its disk if it never again reaches a member.

**Second look.** With passwords and TLS, a user who was created in the moment of waking reached both members' audit logs, later statements got HTTP 410, and five commands went on to the next gateway. A gateway that was also replaced before it woke never learnt of its drain: it changed nothing, but commands stayed with it and were told that there was no majority. The new test passed 8 times of 8. A replaced gateway now asks the others, and a statement whose path ends in a slash, which had slipped through, is refused too.
A gateway that was drained and replaced while it was frozen turned clients away within seconds of waking, and served again without a restart after a recovery that gave up its drain. No member turned clients away while it had no leader, nor after it had joined again and could reach only a gateway that had been frozen meanwhile. One whose second joining was given up by a recovery did so for about a second, until it had joined by itself.
