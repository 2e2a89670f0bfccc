# Most gateways that were put back or resumed could serve from their past, however many workers there were

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `WitnessedGatewayTest.allGatewaysOnOldDisksBesideADeadWorkerStopUntil`, `ResumedGatewayTest.allGatewaysThatAreResumedAnswerNothingFromTheirPast` and `ResumedGatewayTest.theOnlyGatewayAnswersOnlyWhatTwoOfThreeJurorsRemember`

**How it showed.** Three gateways that were resumed together answered without their later changes, until a worker objected. On old disks they did so if the workers that knew better were down. So did the only gateway beside four workers, or beside three of which two shared a rack.

**Cause.** All gateways together needed no witness. And no jury sat where the loss of two workers would have stopped it.

**Fix.** [A panel of three or five always binds](../witnesses.md#a-panel-that-always-binds), and three jurors sit beside any three or four workers.

**Cost.** The catalog stops when most witnesses are lost at once, and each commit waits for their syncs.
