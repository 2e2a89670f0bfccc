# After a REVOKE, a model's owner could list its batches again by dropping his own view

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** `RightsTest.anOwnerCannotListBatchesAfterARevokeByChangingHisOwnView`

**How it showed.** The model read a table through its owner's view. After the `REVOKE`, `training_batch` was refused. Once he had dropped the view, it listed the table's ids, read afresh.

**Cause.** The right was judged by the model's query as it reads now, and an owner passes if a name in that is gone. A view that he had replaced did as well. The frozen query then ran with no check.

**Fix.** `training_batch` also analyses the run's frozen query with the user's rights. The rights to those of its tables and views that still exist are asked for. The test fails on the code before the fix.

**Cost.** One more analysis, if anything under the source is closed to the user. A table that has been dropped or renamed has no rights under its old name, and its batches can be listed, as the guide says.

**Second look.** Batches stayed refused after a REVOKE when the dropped view had invoker's rights, read an old version, used a table function or lay over another user's view, and users who had the right could list them through views, roles and a trained clone. Two faults showed: a column added under a view of SELECT * makes the reader's old batches refused, which the earlier build listed, and dropping the view still gives a revoked owner the embedded keys and the export. [The first](added-column-took-batches-from-a-views-reader.md) and [the second](revoked-owner-read-keys-by-dropping-a-view.md) are fixed.
