# The death of one node cost a job two

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a run on 997 nodes
- **Reproduction:** none
- **Test:** `JobStateMachineTest.aDeathCostsOneNodeThoughAWitnessReportsLate`

**How it showed.** A worker was killed, and the next attempt had two nodes fewer.

**Cause.** This is from reading the code, since that run was not repeated. A node whose link breaks drops its other links, and its peers blame it. The driver listened for 300 ms,
and took every node that was blamed and had not spoken for a culprit. Among a thousand reports, one may well be later than that.

**Fix.** `Inquest` waits up to 1.5 s for each node that is blamed to speak. Once the judge takes one of the attempt's nodes for down, that explains every broken link, and the inquest ends at once.

**Cost.** A node that is blamed, says nothing and still seems up is left out 1.2 s later.
