# A view with `SECURITY INVOKER` could be slipped under an administrator's view, and read with the administrator's rights

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `RightsTest.aViewLendsItsOwnersRightsToNoViewThatAnotherUserDefines`

**How it showed.** A user owned a table that an administrator's view read. She put such a view in its place, over a table to which she had lost her right, and read that through the administrator's view.

**Cause.** Inside a view, the invoker is that view's owner.

**Fix.** This is refused unless the inner view and its schema belong to the outer view's owner or to administrators.

**Cost.** Others can no longer read a view over a third user's view with `SECURITY INVOKER`, even an honest one. The error names the view.

**Second look.** By reading: the check covers the owners of both the inner view and its schema, at any depth. Nothing was found. A later attack got the same view [under a model](model-lent-its-rights-to-anothers-view.md), which is mended.
