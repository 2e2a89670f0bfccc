# A handed-over view that computed a model's name read a closed model

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G312)
- **Test:** `PlantedSecretTest.aHandoverKeepsNoGrantOnAViewThatComputesAModelsName`. It failed without the fix.

**How it showed.** The view chose its model by `current_user`. After it had passed to `admin`, its readers got the vectors of a closed model.

**Cause.** The handover analysed the text once, and a function's arguments are computed at each analysis.

**Fix.** A query that [computes a text for a function](../four-kinds-of-hole.md#what-can-be-shared) counts as one that could not be shared, so its grants are dropped.

**Cost.** That also hits a view whose text is a harmless formula. Its new owner can grant it again.
