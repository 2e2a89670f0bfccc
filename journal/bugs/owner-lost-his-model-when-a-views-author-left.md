# A model's owner lost its inputs when the former author of his view ceased to be an administrator

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, on f9a896e9
- **Reproduction:** none
- **Test:** `RightsTest.aViewsReaderKeepsHisModelWhenItsFormerAuthorLosesHerRights`

**How it showed.** One administrator had made a view, another had taken it over, and the first lost the role. The view's reader could still train, but lost `m.inputs`, `CLONE`, the export and his batches.

**Cause.** It came with [the check of every kept run](revoked-owner-read-keys-by-dropping-a-view.md). The frozen view still ran as its former author, whose present rights were asked for.

**Fix.** The rights to a frozen table are asked of the user alone, and not of the owners of other users' views.

**Cost.** A grant on a view keeps old runs open even if the view itself has closed with its author's rights. That is counted with [the open bug](revoked-owner-reads-keys-after-one-more-run.md).

**Second look.** A view's reader kept his inputs, batches and export after another administrator took the view over and its former author lost the role or was dropped, also in a transaction that had begun before, and a `REVOKE` on the view still closed them. If nobody takes the view over, it closes, and so do the model's keys and batches; but an owner who read it through a view of his own got them back by replacing his own view, until his grant on the closed view was revoked. That was possible before these fixes too, and by reading, this fix reopened it.
