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

**Second look.** Dropping or replacing the view no longer opened the keys, the inputs, the export or `CLONE`, and a view's reader could still clone, import, schedule, restore a version and list his models. A revoked owner still read all 200 keys by training once on rows of his own with `keep_jobs` and `keep_versions` at 1, and read keys and a batch in a transaction from before the `REVOKE` once he had replaced both view and model. The new check also took the inputs, the export and `CLONE` from an honest owner whose view's former author had ceased to be an administrator. The first of these [is open](revoked-owner-reads-keys-after-one-more-run.md), and [the second](revoked-owner-read-keys-in-an-old-transaction.md) and [the third](owner-lost-his-model-when-a-views-author-left.md) are fixed.
