# A former owner's transaction regained a table once that was renamed or dropped

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G304)
- **Test:** `PlantedSecretTest.aTransactionRegainsNothingWhenAnObjectLeavesItsName`. It failed without the fix.

**How it showed.** Her transaction was refused a table after its handover, and read it again when the new owner renamed or dropped it.

**Cause.** An object that had left its name kept the owner that it had at the snapshot. That was safe while owners could not change. Likewise a table that was moved to a closed schema kept the grants of its old one.

**Fix.** An account counts its handovers, and [keeps such an object only if that count is the same](../four-kinds-of-hole.md#two-moments). A moved table goes by the schema in which it now lies, or was dropped.

**Cost.** A transaction also loses a dropped or renamed object of its user's if something else of hers was handed over meanwhile. Accounts have one more field.
