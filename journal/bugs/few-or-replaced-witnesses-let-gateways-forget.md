# Gateways could forget a change beside two workers, replaced witnesses, or one witness that forgot too

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** [a reading](../losses-without-a-fix.md#the-sixth-reading) of the arguments that no fix exists
- **Reproduction:** none
- **Test:** `WitnessSimulationTest.whatEachShapeOutlasts`, `WitnessedGatewayTest.allGatewaysOnOldDisksBesideADeadWorkerStopUntil`, `CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskWaitsForTheOneWorkerThatKnowsBetter` and `ResumedGatewayTest`

**How it showed.** Gateways answered from their past in four ways. Most were on old disks, and started without the one of two workers that knew better. Two of five were resumed beside two workers.
One of four or more workers forgot with them. Or all were resumed after their witnesses had been replaced in turn.

**Cause.** A panel had an odd number of seats, so two quorums shared at most one witness, and the second of two workers witnessed nothing. The node at a wiped seat said only that it was vacant.

**Fix.** [Every worker sits, up to six](../losses-without-a-fix.md#the-four-fixes). A commit reaches one of two, and a start of most gateways hears both. The node at a vacant seat tells the latest entry that it has seen, and objects if the log lacks that.

**Cost.** With two workers, the catalog stops without both, and a cold start without either. With four, it stops when any two are lost at once.
