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

**Cost.** None.
