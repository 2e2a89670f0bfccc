# A gateway that could not run SQL yet kept the lead, though another could

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `GatewayFailureTest.aGatewayThatCannotRunSqlYetHandsTheLeadToOneThatCan`

**How it showed.** A gateway may be elected before its SQL engine is up. Under it no job could sample, and no schedule fired.

**Cause.** The lead was passed on only for trouble with the disk.

**Fix.** `LeaderHandover` also passes it to a gateway whose engine has been up for three seconds while the leader's has not. The test was seen to fail first.

**Cost.** A cluster whose gateways start unevenly may change its leader once more.

**Second look.** By reading, the lead goes only to a gateway that is ready and has no trouble with its disk, so the two reasons for a handover cannot pass it back and forth. Nothing was found.
