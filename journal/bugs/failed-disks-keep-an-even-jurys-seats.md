# Among six workers, two failed disks and one death stopped the only gateway

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** [running the earlier reproductions again](../promise-checks.md#all-outside-scripts-on-format-5)
- **Reproduction:** Q9, which had held and broke again
- **Test:** `JuryTest.twoFailedDisksAmongSixWorkersLeaveRoomForADeath`, `JuryTest.failedDisksLeaveAsManySeatsAsDeathsDoAndSlowOnesTakeNone`, `JurySimulationTest.failedDisksGiveUpTheirSeatsAndAnEvenJuryStillOutlastsAJurorThatForgets`

**How it showed.** Two workers' disks failed, and a third worker died. With three sound workers up, every statement failed, a drain too. Nothing was lost, and the cluster served again once those were back.

**Cause.** [The earlier fix](sick-jurors-kept-their-seats.md) gives a sick juror's seat to a spare. Since every worker sits, up to six, six workers have no spare, and need four jurors where 45dc9e81 needed three of five.
A death shrinks an even jury, but a failed disk does not. By reading, four workers meet the same with one failed disk. Several gateways were not tried.

**Tried.** "Give up the jury's even seat when its majority takes every sound worker" passes this test, `WitnessedGatewayTest` and the usual schedules of `JurySimulationTest`. It was reverted, and Q9 was not run on it.
An odd jury outlasts no witness that forgets, so it trades a margin against loss for service, and no simulation was aimed at that.

**Fix.** The keeper summons each sick worker that is to sit. One that cannot save what it is shown adds no seat for the next ten seconds, and is then asked again. Several gateways had always done that, by the enrolment.
The reverted mend went by the verdict alone, so it would also have given up the even seat of workers that are only slow, or whose disks are full but can still be written over.

**It widens the known losses no more than a death does.** The jury's size is now the same function of the workers that can save as it was of those that live, which the second test counts out for up to eight workers. The rule for answers is unchanged, and so is the change from one jury to the next.
A juror that cannot save never vouched. It differs from a dead one only in that it can still object, and can be among "all have answered", as before. An even jury that is left with failed disks did outlast one forgetful juror, and an odd one does not: that margin goes, just as it goes with a death, and returns with the disk.
In the model, four or six workers have one or two disks that fail now and then, and another juror is resumed with the gateway. If it forgets only where every jury since the snapshot was even, as the assumptions say, 20,000 schedules lost nothing, with 18,132 such lapses, and all served after those disks and a death.
A first run lost a change in 1 of 5,000 (seed 1716), through a fault of the schedule: a snapshot just after a resume overlooked that the jury had five seats, and so let a juror forget under an odd one.
If it may forget under an odd jury too, changes are lost, which the test demands as a control. [A second reader](../serving-with-the-nodes-that-are-up.md#tried-by-someone-who-did-not-write-it) agrees.

**Cost.** That margin while a disk has failed, and five summonses a second to a juror that is sick but can save.

The first test had been an expected failure, and now also says which disks have failed. The simulation's control stops without the fix. Only Q9 runs the keeper's summons.
