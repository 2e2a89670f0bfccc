# `weft status` shows a gateway as well although the others cannot reach its port P+400

- **Area:** catalog
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of operations
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.aGatewayThatIsCutOffFromTheLogIsShownAsInTrouble`

**How it showed.** That gateway failed reads and was not ready, but `weft status` exited with 0.

**Cause.** Verdicts rest on heartbeats and probes, which use another port.

**Fix.** None yet. A gateway could report that it has no leader.

**Until it is fixed.** Watch `/ready` on every gateway.
