# Exports and grants could be kept out of the audit log

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G14, which holds now
- **Test:** `RightsTest.everyExportAndGrantHasItsLine`

**How it showed.** After one request for a model that did not exist, two exports left no line. A `GRANT` between two long comments was recorded as the comments.

**Cause.** Only the first request to a path in a minute was recorded, without its model, and a grant's text was shortened without being looked at.

**Fix.** Every request to a transfer service has a line, with its model, version and tag, unless it is a successful step of a transfer that has its line already. The step that makes a restore take effect has its own. A change to users or grants that is too long for a line is recorded from its parsed form, one line for each grantee, which also defeats padding by repeated names.

**Cost.** None.

**Second look.** By reading: the path and the three recorded parameters cannot be pushed out of a line, and a long grant is recorded from its parsed form. Nothing was found.
