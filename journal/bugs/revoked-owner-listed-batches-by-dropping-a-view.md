# After a REVOKE, a model's owner could list its batches again by dropping his own view

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** `RightsTest.anOwnerCannotListBatchesAfterARevokeByChangingHisOwnView`

**How it showed.** The model read a table through its owner's view. After the `REVOKE`, `training_batch` was refused. Once he had dropped the view, it listed the table's ids, read afresh.

**Cause.** The right was judged by the model's query as it reads now, and an owner passes if a name in that is gone. A view that he had replaced did as well. The frozen query then ran with no check.

**Fix.** `training_batch` also analyses the run's frozen query with the user's rights. The tables and views that exist and that he may not read are left unfrozen in it, so that their rights are asked for. The test was not run without the fix; the tester's script was.

**Cost.** One more analysis, if anything under the source is closed to the user. His old batches are then also refused if a hidden table has changed so that the old query no longer fits it. A table that has been dropped or renamed has no rights under its old name, and its batches can be listed, as the guide says. An owner who changes his view still sees `m.inputs`, which reads nothing anew.
