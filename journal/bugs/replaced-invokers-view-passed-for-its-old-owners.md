# A replaced view with `SECURITY INVOKER` passed for its old owner's

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a search for cousins of [the replaced view](replaced-view-lent-its-replacers-rights.md)
- **Reproduction:** none
- **Test:** `SharedSchemasTest.aReplacedInvokersViewIsNotTrustedAsItsOldOwners`

**How it showed.** A schema's owner replaced an administrator's view in it by one with `SECURITY INVOKER`, and moved that to a name which another of his views reads. Her text then ran with his rights.

**Cause.** Such a view is trusted if its owner and its schema's are. It kept its owner when it was replaced, and lost its schema's when it was moved.

**Fix.** Every view passes to whoever replaces it. The test fails without the fix. Models were read for the same mistake: a replaced one passes to its replacer, and a refit, a promotion, a restored version and a schedule all run as the owner.

**Cost.** The old owner needs a grant to read the view. Earlier releases did not record who replaced such a view, so a stored one keeps its owner.
