# A misspelt column that a refit had brought was scored as NULL

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** D212
- **Test:** `ChangingModelsTest.everyWayOfScoringRefusesAnInputThatLacksANewColumn`

**How it showed.** With `weight AS wieght`, `evaluate` gave an accuracy of 0.51 for 1.00. The only sign was a warning, which Python's client did not show.

**Cause.** A column that a refit or a promotion had brought stayed optional for good, so that old clients would go on scoring, also once the model relied on it.

**Fix.** No column is optional. A refit or a promotion names the columns that inputs now need. [The journal](../inputs-that-change.md#a-column-that-the-input-lacks) has the other designs.

**Cost.** A client that lists its columns must pass a new one before the change is published.
