# The only gateway, resumed from a snapshot beside three workers, answered without confirmed changes

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a second reading of the known issues
- **Reproduction:** none
- **Test:** `ResumedGatewayTest.theOnlyGatewayAnswersOnlyWhatTwoOfThreeWorkersRemember`, `JurySimulationTest.norDoesItBesideThreeWorkersAndItServesWithoutAnyOneOrAnyOtherRack`

**How it showed.** Until a worker objected, the gateway answered from its old catalog and confirmed writes on top of it. No test resumes a real process. Without the fix, `JuryTest` and the simulation were seen to fail.

**Cause.** A jury took five workers. The argument against a smaller one was about four.

**Fix.** Just three workers make [a jury of three](../losses-without-a-fix.md#a-jury-of-three), unless two share a rack or a machine that the gateway is not in. [The other cases are open](gateway-resumed-from-memory-forgets-commits.md).

**Cost.** Such a cluster now stops while two of its three workers are down, where it used to read and write tables. Each read of the catalog waits for two workers, and each commit for their syncs too. `ImportWithoutMajorityTest` had paused two of three workers to take away half of the nodes, and now pauses a gateway of three and the only worker.
