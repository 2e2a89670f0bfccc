# A running query lost `m.inputs` when the model was replaced

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** A5, which holds now
- **Test:** `StoreMaintenanceTest.aDroppedModelsInputsAreNotCollectedUnderAReader`

**How it showed.** A query that read `m.inputs` or `m.input_columns` late failed with "File … is lost".

**Cause.** It kept the version's record pinned, but the encoding hangs on the model's.

**Fix.** Those two tables now note the model's record as read.

**Cost.** None.

**Second look.** By reading, the model's record is noted for both tables that read the encoding, whichever version is asked for. Nothing was found.
