# Among six workers, two failed disks and one death stop the only gateway

- **Area:** catalog
- **Class:** PROMISE
- **State:** open
- **Found by:** [running the earlier reproductions again](../promise-checks.md#all-outside-scripts-on-format-5)
- **Reproduction:** Q9, which had held and is broken again
- **Test:** `JuryTest.twoFailedDisksAmongSixWorkersLeaveRoomForADeath`
- **Known issue:** Among six workers, two with failed disks stay witnesses, so a third's death stops the catalog. Drain a worker whose disk has failed.

**How it showed.** Two workers' disks failed, and a third worker died. With three sound workers up, every statement failed, a drain too. Nothing was lost, and the cluster served again once those were back.

**Cause.** [The earlier fix](sick-jurors-kept-their-seats.md) gives a sick juror's seat to a spare. Since every worker sits, up to six, six workers have no spare, and need four jurors where 45dc9e81 needed three of five.
A death shrinks an even jury, but a failed disk does not. By reading, four workers meet the same with one failed disk. Several gateways were not tried.

**Tried.** "Give up the jury's even seat when its majority takes every sound worker" passes this test, `WitnessedGatewayTest` and the usual schedules of `JurySimulationTest`. It was reverted, and Q9 was not run on it.
An odd jury outlasts no witness that forgets, so it trades a margin against loss for service, and no simulation was aimed at that.
