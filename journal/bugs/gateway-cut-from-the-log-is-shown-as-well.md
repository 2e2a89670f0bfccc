# `weft status` showed a gateway as well although the others could not reach its port P+400

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of operations
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.aGatewayThatIsCutOffFromTheLogIsShownAsInTrouble`

**How it showed.** That gateway failed reads and was not ready, but `weft status` exited with 0.

**Cause.** Verdicts rested on heartbeats and probes, which use another port.

**Fix.** A gateway says in its heartbeats that it knows no leader. One that has known a leader for four seconds meanwhile calls it sick.

**Cost.** None.
