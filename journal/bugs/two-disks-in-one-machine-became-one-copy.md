# Two disks that ended up in one machine became one copy

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `StoreNodeTest.twoDisksThatEndUpInOneMachineBothKeepTheirCopiesUntilThereIsAnother`

**How it showed.** By reading, and then in the test. A disk was moved into its partner's machine, and deleted its copies although no other machine could take them.

**Cause.** `Regrouping` never let two holders on one machine stay.

**Fix.** Both stay until another machine has taken the place of one.

**Cost.** None.

**Second look.** `keepUnreplaced` was read for a plan that leaves fewer than two holders while two members hold the files. None was found, and a leaver still goes only after an audit.
