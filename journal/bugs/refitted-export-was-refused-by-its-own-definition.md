# A refitted model's export was refused by a model of its own definition

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aRefittedVersionIsImportedByAModelOfItsOwnDefinition`

**How it showed.** `weft import` into a model made from the original's `SHOW CREATE MODEL` said "These weights were trained on [x, z, classes [gone, late, on time, early]], but the model has [z, x, classes [early, late, on time]]".

**Cause.** A refit puts new columns and classes last, and lets no class go. A new model has them in the query's order and in sorted order, and the import asked for the same.

**Fix.** The standard network takes the file's order of features and of classes, and the classes that only the file has. A program of the user's own may depend on those orders, so there they must still match.

**Cost.** None.
