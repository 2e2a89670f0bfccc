# After a REVOKE, a model's owner could read its keys and inputs again by changing his own view

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the fixes, on 57363067
- **Reproduction:** none
- **Test:** `RightsTest.anOwnerCannotListBatchesAfterARevokeByChangingHisOwnView`

**How it showed.** After the `REVOKE`, the ids in `m.embeddings` and the export were refused. Once he had dropped his view, he got all 200 account numbers of the closed table.

**Cause.** [The earlier fix](revoked-owner-listed-batches-by-dropping-a-view.md) gave only `training_batch` a second check. Everything else about the source went by what the model's query means now.

**Fix.** An owner sees anything of the source only if he may also run the query of each run of which a version is kept. The test asks for `m.inputs`, which takes the same check as the keys; the tester's script asks for those.
A model that was never trained has no such query, so its owner can still see in this way the inputs that he fitted while he had the right.

**Cost.** An owner who has lost the right to an earlier run's tables sees nothing of the source until that run's versions are gone.
