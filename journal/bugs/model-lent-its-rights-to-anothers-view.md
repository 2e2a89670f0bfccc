# A view with `SECURITY INVOKER` could be slipped under an administrator's model, and read with the administrator's rights

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `RightsTest.aModelLendsItsOwnersRightsToNoViewThatAnotherUserDefines`

**How it showed.** A user owned a table that an administrator's model read, and might train that model. She put such a view in the table's place, over a table to which she had lost her right. Her `TRAIN` then ran her own expressions on its rows, so whether the job failed told her of a hidden value. It was shown on a running cluster before the fix, and the test fails without it.

**Cause.** [The rule for views](view-lent-its-rights-to-anothers-view.md) applied only where the invoker was not the statement's sender, and a model's query is sent in its owner's name.

**Fix.** The same rule holds for a model's query, wherever that is analysed, and so for scheduled runs too.

**Cost.** A model can no longer be created or trained on a third user's view with `SECURITY INVOKER`, even an honest one, unless that user is an administrator. The error names the view.

**Second look.** Read: every query that freezes or scans a source, also for repeated rows, is marked as a model's. The fix was taken out, and the test failed because the `TRAIN` was accepted.
