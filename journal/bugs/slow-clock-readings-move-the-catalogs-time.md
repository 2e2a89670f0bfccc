# A short pause moved the catalog's time while the leader's clock was wrong

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of history
- **Reproduction:** set the leader's clock a minute ahead, pause another gateway for 0.4 s at a time, and read a table as of 50 ms after each confirmed change
- **Test:** `GatewayClocksTest.slowAnswersDoNotMoveTheTimeOfAGatewayWhoseClockIsWrong`

**How it showed.** Reads by time lacked changes that had been confirmed before their moment. No release had this.

**Cause.** A slow answer gives wide bounds for a clock, and each reading replaced the last. The leader took the bound nearest to its own clock, up to half a second off.

**Fix.** A new reading moves the known bounds only as far as it must.

**Cost.** None.
